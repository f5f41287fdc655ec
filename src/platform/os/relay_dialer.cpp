#include "platform/os/relay_dialer.h"

#include <algorithm>

#include "platform/os/relay_opening.h"

namespace quorra::inline platform {
namespace {

constexpr Duration kRelaysListedFor = 5s;
constexpr Duration kRelayDoubtedAfter = 1s;

std::string_view host_of(std::string_view address) { return address.substr(0, address.rfind(':')); }

}  // namespace

// Tries each relay in turn, until one has proved itself. That one's answer ends the call, since the
// server may be dead. But unless it has reached the server, the next call goes to another.
class RelayDialer::Call {
 public:
  Call(std::shared_ptr<RelayDialer> dialer, Address server, Socket::Dialed done)
      : dialer_(std::move(dialer)),
        server_(std::move(server)),
        done_(std::move(done)),
        relays_(dialer_->best_first_for(server_)) {
    call();
  }

 private:
  const Address& relay() const { return relays_[tried_]; }
  Record& record() const { return dialer_->records_[{relay(), {}}]; }
  Record& route() const { return dialer_->records_[{relay(), server_}]; }
  OsLoop& loop() const { return dialer_->loop_; }

  void call() {
    for (Record* const each : {&record(), &route()})
      *each = {std::min(each->doubted_from, loop().now() + kRelayDoubtedAfter), loop().now()};
    dialing_ = Socket::dial(loop(), relay(), [this](auto socket, const std::string& problem) {
      socket_ = std::move(socket);
      socket_ ? open() : fail(problem);
    });
  }

  void open() {
    const Task ask = [this] {
      record().doubted_from = Time::max();
      opening_.value().say(server_);
    };
    opening_.emplace(loop(), *socket_, dialer_->key_, Handshake::Side::kDialer, kRelaysName,
                     ShortTalk::Handlers{ask, std::bind_front(&Call::finish, this),
                                         std::bind_front(&Call::fail, this)});
  }

  void fail(const std::string& problem) {
    record().doubted_from = loop().now();
    if (tried_ + 1 == relays_.size()) return finish(problem);
    opening_.reset();
    socket_.reset();
    ++tried_;
    call();
  }

  // `done_` may destroy this.
  void finish(const std::string& problem) {
    opening_.reset();
    route().doubted_from = problem.empty() ? Time::max() : loop().now();
    const Socket::Dialed done = std::move(done_);
    if (problem.empty()) return done(std::move(socket_), "");
    socket_.reset();
    done(nullptr, "through the relay at " + relay() + ": " + problem);
  }

  const std::shared_ptr<RelayDialer> dialer_;
  const Address server_;
  Socket::Dialed done_;
  const std::vector<Address> relays_;
  size_t tried_ = 0;
  std::shared_ptr<void> dialing_;
  std::unique_ptr<Socket> socket_;
  std::optional<ShortTalk> opening_;
};

std::shared_ptr<void> RelayDialer::dial(const Address& server, Socket::Dialed done) {
  if (loop_.now() >= list_again_at_) {
    relays_ = list_();
    list_again_at_ = loop_.now() + kRelaysListedFor;
  }
  if (relays_.empty()) return Socket::dial(loop_, server, std::move(done));
  return std::make_shared<Call>(shared_from_this(), server, std::move(done));
}

// Those that are doubted take turns.
std::vector<Address> RelayDialer::best_first_for(const Address& server) {
  std::vector<Address> relays = relays_;
  std::ranges::sort(relays, {}, [&, now = loop_.now()](const Address& relay) {
    const auto turn = [&](const Address& to) {
      const Record& record = records_[{relay, to}];
      return now >= record.doubted_from ? record.last_called : Time::min();
    };
    return std::tuple(std::max(turn({}), turn(server)), host_of(relay) != host_of(server),
                      checksum(bytes_of(relay + server), seed_));
  });
  return relays;
}

}  // namespace quorra::inline platform
