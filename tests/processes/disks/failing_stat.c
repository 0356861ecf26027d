// To be preloaded. No table of the index can be examined by its name, although each can be read.
#define _GNU_SOURCE
#include <errno.h>
#include <fcntl.h>
#include <string.h>
#include <sys/stat.h>

int stat(const char* path, struct stat* about) {
  if (strstr(path, ".sst") == NULL) return fstatat(AT_FDCWD, path, about, 0);
  errno = EIO;
  return -1;
}

int stat64(const char* path, struct stat64* about) { return stat(path, (struct stat*)about); }
