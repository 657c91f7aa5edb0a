// For LD_PRELOAD: fcntl does not set O_DIRECT, so the daemon's own reads use the page cache, as
// they do if a file grows during a direct read.
#include <sys/syscall.h>
#include <unistd.h>

#include <cstdarg>

// <fcntl.h> would redirect the name of the function.
#include <linux/fcntl.h>

extern "C" int fcntl(int descriptor, int command, ...) {
  va_list arguments;
  va_start(arguments, command);
  long argument = va_arg(arguments, long);
  va_end(arguments);
  if (command == F_SETFL) argument &= ~O_DIRECT;
  return static_cast<int>(syscall(SYS_fcntl, descriptor, command, argument));
}
