// To be preloaded. Once `failure` is set, the call that `failing` names fails with that error.
#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <netinet/in.h>
#include <stdbool.h>
#include <string.h>
#include <sys/epoll.h>

char failing[32];
int failure;
int spared_port;  // A connection to it keeps working.

static bool fails(const char* call) {
  if (failure == 0 || strcmp(call, failing) != 0) return false;
  errno = failure;
  return true;
}

static bool is_spared(int socket) {
  struct sockaddr_in peer;
  socklen_t size = sizeof peer;
  return getpeername(socket, (struct sockaddr*)&peer, &size) == 0 &&
         ntohs(peer.sin_port) == spared_port;
}

#define REAL(call) ((__typeof__(&call))dlsym(RTLD_NEXT, #call))

int socket(int domain, int type, int protocol) {
  return fails("socket") ? -1 : REAL(socket)(domain, type, protocol);
}

ssize_t sendmsg(int socket, const struct msghdr* message, int flags) {
  return !is_spared(socket) && fails("sendmsg") ? -1 : REAL(sendmsg)(socket, message, flags);
}

int epoll_ctl(int epoll, int verb, int socket, struct epoll_event* event) {
  const bool is_refused = verb == EPOLL_CTL_ADD && !is_spared(socket) && fails("epoll_ctl");
  return is_refused ? -1 : REAL(epoll_ctl)(epoll, verb, socket, event);
}
