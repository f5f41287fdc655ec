#include "cluster/supervisor/host_relay.h"

#include <pthread.h>
#include <spdlog/spdlog.h>

#include <thread>

#include "platform/os/relay.h"
#include "platform/os/signals_blocked.h"
#include "study/directory/contacts.h"

namespace quorra::cluster {
namespace {

constexpr Duration kBetweenBinds = 1s;
constexpr Duration kBetweenComplaints = 1min;

}  // namespace

class HostRelay::Thread {
 public:
  Thread(Credentials credentials, HostPort address, std::string host)
      : credentials_(std::move(credentials)), address_(std::move(address)), host_(std::move(host)) {
    loop_.after({}, [this] { bind(); });
    const SignalsBlocked blocked;
    thread_ = std::jthread([this] { run(); });
  }
  ~Thread() { loop_.stop(); }

  uint16_t port() const { return address_.port; }

  void serve(const Relay::Servers& servers) {
    loop_.after({}, [this, servers] {
      servers_ = servers;
      if (relay_) relay_->serve(servers);
    });
  }

 private:
  // Whatever fails, such as an allocation, costs only the links that were open.
  void run() {
    pthread_setname_np(pthread_self(), "relay");
    while (true) {
      try {
        return loop_.run();
      } catch (const std::exception& error) {
        complain(
            fmt::format("the relay at {} is not working, so solvers that call it must wait: {}",
                        address_.text(), error.what()));
        relay_.reset();
        loop_.after(kBetweenBinds, [this] { bind(); });
      }
    }
  }

  void bind() {
    if (relay_) return;
    HostPort address = address_;
    const Task on_full = [this] {
      complain(
          "the relay has no room for more links. Raise `ulimit -n`, or lower runs.concurrency");
    };
    relay_.emplace(loop_, credentials_, bind_port(address, host_),
                   Relay::Options{.host = host_, .on_full = on_full});
    relay_->serve(servers_);
    spdlog::info("it relays solvers' links at {}", address_.text());
  }

  void complain(const std::string& text) {
    if (loop_.now() < next_complaint_) return;
    next_complaint_ = loop_.now() + kBetweenComplaints;
    spdlog::error(text);
  }

  const Credentials credentials_;
  const HostPort address_;
  const std::string host_;
  OsLoop loop_;
  Relay::Servers servers_;
  std::optional<Relay> relay_;
  Time next_complaint_ = Time::min();
  std::jthread thread_;
};

HostRelay::HostRelay() = default;
HostRelay::~HostRelay() = default;

void HostRelay::follow(const Roster& roster, const study::ServerSpec& server,
                       const std::string& host, const std::vector<NodeSpec>& wanted_nodes) {
  study::FileContacts contacts(roster.directory().path());
  if (thread_ && thread_->port() != server.relay_port) thread_.reset();
  if (server.relay_port == 0) return contacts.announce_relays({});
  // No solver is expected, and a copy that is only looked at must not take its original's port.
  if (const ServerMode mode = roster.mode(); mode.reading && !mode.was_up) return thread_.reset();

  Relay::Servers servers;
  std::set<Address> on_their_hosts;
  for (const NodeSpec& spec : wanted_nodes) {
    if (spec.role != Role::kRank && spec.role != Role::kCoordinator) continue;
    on_their_hosts.insert(HostPort{spec.host_config.host, server.relay_port}.text());
    if (const Address address = roster.node_status(spec.name).address; !address.empty())
      (spec.role == Role::kRank ? servers.ranks : servers.coordinators).insert(address);
  }
  if (!thread_) {
    const std::string listen =
        roster.spec(supervisor_name(host)).value_or(NodeSpec()).host_config.listen;
    thread_ =
        std::make_unique<Thread>(roster.directory().credentials(),
                                 HostPort{listen.empty() ? host : listen, server.relay_port}, host);
  }
  thread_->serve(servers);
  contacts.announce_relays(server.relay_addresses.empty()
                               ? std::vector(on_their_hosts.begin(), on_their_hosts.end())
                               : server.relay_addresses);
}

}  // namespace quorra::cluster
