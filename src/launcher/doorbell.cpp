#include "launcher/doorbell.h"

#include <fmt/core.h>
#include <poll.h>
#include <spdlog/spdlog.h>
#include <sys/socket.h>

#include <array>
#include <regex>

#include "platform/env/loop.h"
#include "platform/os/credentials.h"

namespace quorra::launcher {
namespace {

// So that a stranger's flood cannot keep the launcher from its steps.
constexpr int kMostDatagramsAtOnce = 1024;

std::string random_key() {
  uint64_t key = 0;
  fill_random(std::as_writable_bytes(std::span(&key, 1)));
  return fmt::format("{:016x}", key);
}

}  // namespace

Doorbell::Doorbell(const std::string& host, const std::string& listen, const std::string& earlier)
    : key_(random_key()) {
  if (host.empty()) return;
  std::vector<Endpoint> endpoints = resolve({listen});
  if (std::smatch match; std::regex_match(earlier, match, std::regex(R"((\w+)@.*:(\d{1,5}))"))) {
    key_ = match[1];
    const auto same_port = resolve({listen, static_cast<uint16_t>(std::stoi(match[2]))});
    endpoints.insert(endpoints.begin(), same_port.begin(), same_port.end());
  }
  for (const Endpoint& endpoint : endpoints) {
    Descriptor socket = open_datagram_socket(endpoint);
    if (!socket || ::bind(socket.get(), &endpoint.any, endpoint.size()) != 0) continue;
    target_ = key_ + "@" + HostPort{host, Endpoint::local_end_of(socket.get()).port()}.text();
    socket_ = std::move(socket);
    return;
  }
  spdlog::warn("cannot listen at {}, so each run keeps its cores until its solver exits", listen);
}

std::vector<study::FinishNotice> Doorbell::wait(LauncherClock::duration longest) {
  std::array<pollfd, 2> bells = {{{child_ended_.descriptor(), POLLIN}, {socket_.get(), POLLIN}}};
  if (::poll(bells.data(), bells.size(), static_cast<int>(whole_milliseconds(longest))) == 0) {
    return {};
  }
  child_ended_.hush();
  return receive();
}

std::vector<study::FinishNotice> Doorbell::receive() {
  std::vector<study::FinishNotice> notices;
  std::array<std::byte, 256> datagram{};
  for (int count = 0; count < kMostDatagramsAtOnce; ++count) {
    const ssize_t size = ::recv(socket_.get(), datagram.data(), datagram.size(), 0);
    if (size < 0) break;
    try {
      auto notice = decode<study::FinishNotice>(std::span(datagram).first(size));
      if (notice.key == key_) notices.push_back(std::move(notice));
    } catch (const CorruptData&) {
      continue;  // anyone can send to a port
    }
  }
  return notices;
}

}  // namespace quorra::launcher
