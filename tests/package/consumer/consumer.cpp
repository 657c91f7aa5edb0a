#include <exception>
#include <iostream>

#include <tetherfs/blocking_client.h>

// Publishes the file /result in the cluster of the config file argv[1].
int main(int argument_count, char** arguments) try {
  using tetherfs::kRootId;
  if (argument_count != 2) return 2;
  tetherfs::BlockingClient client(arguments[1]);
  const bool is_published = client.create_file(kRootId, "result.tmp", {.content = "42\n"}) &&
                            client.rename(kRootId, "result.tmp", kRootId, "result");
  return is_published ? 0 : 1;
} catch (const std::exception& error) {
  std::cerr << error.what() << '\n';
  return 1;
}
