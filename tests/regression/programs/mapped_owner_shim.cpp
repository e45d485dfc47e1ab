// A preloaded library under which new files do not belong to the effective user, as on a network
// file system that maps owners.
#include <unistd.h>

extern "C" uid_t geteuid() noexcept { return ::getuid() + 1; }
