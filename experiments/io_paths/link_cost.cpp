// CPU time for each byte that links carry over loopback.
#include <fmt/core.h>

#include <list>
#include <thread>

#include "platform/os/os_network.h"
#include "thread_time.h"

namespace quorra {
namespace {

constexpr size_t kLinks = 16;
constexpr size_t kTotalBytes = 1'000'000'000;

// Sends each link a frame `pause` after it has drained. Returns the CPU time, once they close.
double send_until_closed(const Credentials& credentials, const std::string& address, size_t size,
                         Duration pause) {
  OsLoop loop;
  OsNetwork network(loop, credentials);
  const Buffer payload = Buffer::copy_of(Bytes(size));
  std::vector<std::unique_ptr<Link>> links;
  while (links.size() < kLinks) {
    Link* link = links.emplace_back(network.connect(address)).get();
    const Task send = [link, payload] { link->send(Bytes(40), {payload}); };
    link->start({.on_closed = [&](auto&) { loop.stop(); },
                 .on_drained = [&loop, pause, send] { loop.after(pause, send); }});
    send();
  }
  loop.run();
  return thread_nanoseconds();
}

void measure(size_t size, Duration pause) {
  const Credentials credentials{"study", "secret"};
  OsLoop loop;
  OsNetwork network(loop, credentials, "127.0.0.1:0");
  std::vector<std::unique_ptr<Link>> links;
  std::list<Buffer> staged;  // Keeps frames a while, as a rank does, so that they leave the cache.
  size_t received = 0;
  const auto on_frame = [&](ByteView, Buffer payload) {
    staged.push_back(payload);
    if (staged.size() * size > 200'000'000) staged.pop_front();
    if ((received += size) >= kTotalBytes) loop.stop();
  };
  network.listen([&](auto link) { links.emplace_back(std::move(link))->start({on_frame}); });
  double sending = 0;
  std::thread sender(
      [&] { sending = send_until_closed(credentials, network.address(), size, pause); });
  const double start = thread_nanoseconds();
  loop.run();
  const double receiving = thread_nanoseconds() - start;
  links.clear();
  sender.join();
  fmt::print("{:4} KB: receiver {:.3f} ns/B, sender {:.3f}\n", size / 1000, receiving / received,
             sending / received);
}

}  // namespace
}  // namespace quorra

// The argument is the pause in nanoseconds for each byte of a frame: 0 (the default) saturates.
int main(int count, char** arguments) {
  const size_t pace = count > 1 ? std::stoul(arguments[1]) : 0;
  for (size_t size : {250'000, 1'000'000}) {
    // The first round of each size also pays for fresh pages.
    for (int round = 0; round < 4; ++round) quorra::measure(size, quorra::Duration(pace * size));
  }
}
