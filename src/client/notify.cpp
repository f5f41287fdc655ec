#include "client/notify.h"

#include <sys/socket.h>

#include <algorithm>

#include "client/failure.h"
#include "platform/os/address.h"
#include "platform/os/memory.h"

namespace quorra::client {

// A quarter is left for the runs beside this one that have yet to reach their peak.
uint32_t spare_ranks() {
  const uint64_t peak = peak_memory();
  return peak == 0 ? 0 : std::min<uint64_t>(available_memory() / 4 * 3 / peak, UINT32_MAX);
}

void notify_launcher(const std::string& target, study::FinishNotice notice) {
  failure_of([&] {
    const size_t at = target.find('@');
    notice.key = target.substr(0, at);
    const Bytes datagram = encode(notice);
    for (const Endpoint& endpoint : resolve(HostPort::parse(target.substr(at + 1)))) {
      ::sendto(open_datagram_socket(endpoint).get(), datagram.data(), datagram.size(), 0,
               &endpoint.any, endpoint.size());
    }
  });
}

}  // namespace quorra::client
