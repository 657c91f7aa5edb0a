// For LD_PRELOAD: each name that ends in ".slow.test" resolves to 127.0.0.1, after 1.5 s.
#include <dlfcn.h>
#include <netdb.h>

#include <chrono>
#include <string_view>
#include <thread>

extern "C" int getaddrinfo(const char* name, const char* service, const addrinfo* hints,
                           addrinfo** results) {
  static const auto next_function =
      reinterpret_cast<decltype(&getaddrinfo)>(dlsym(RTLD_NEXT, "getaddrinfo"));
  if (name != nullptr && std::string_view(name).ends_with(".slow.test")) {
    std::this_thread::sleep_for(std::chrono::milliseconds(1500));
    name = "127.0.0.1";
  }
  return next_function(name, service, hints, results);
}
