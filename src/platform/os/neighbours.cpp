#include "platform/os/neighbours.h"

#include <fmt/core.h>
#include <unistd.h>

#include "platform/base/errors.h"
#include "platform/os/local_socket.h"

namespace quorra::inline platform {
namespace {

// Each takes a descriptor, perhaps of a solver's.
constexpr size_t kMostAnsweredAtOnce = 128;

}  // namespace

struct Neighbours::Talk {
  Talk(OsLoop& loop, Descriptor peer) : socket(loop, std::move(peer)) {}

  Socket socket;
  std::optional<ShortTalk> talk;
  std::shared_ptr<void> waiting;
  Lifetime lifetime;
};

Neighbours::Neighbours(OsLoop& loop, const LinkKey& key, std::shared_ptr<ResumptionKeys> keys,
                       Duration patience)
    : loop_(loop),
      key_(key),
      keys_(std::move(keys)),
      patience_(patience),
      name_(fmt::format("quorra-keys-{}-{:016x}", ::geteuid(), key.study)) {}

Neighbours::~Neighbours() { loop_.sockets().erase(listening_at_); }

void Neighbours::ask(std::shared_ptr<void> waiting) {
  Descriptor neighbour = call_local_socket(name_);
  if (!neighbour) return;
  asking_ = std::make_unique<Talk>(loop_, std::move(neighbour));
  asking_->waiting = std::move(waiting);
  const auto on_heard = [this](const std::string& told) {
    try {
      keys_->learn(bytes_of(told), /*from_listener=*/false);
    } catch (const CorruptData&) {
      // It has an exchange instead.
    }
    asking_.reset();
  };
  asking_->talk.emplace(loop_, asking_->socket, key_, Handshake::Side::kDialer, name_,
                        ShortTalk::Handlers{[this] { asking_->talk.value().say({}); }, on_heard,
                                            [this](const std::string&) { asking_.reset(); }});
  loop_.after(patience_, asking_->lifetime.guard([this] { asking_.reset(); }));
}

void Neighbours::answer_if_nobody_does() {
  if (listener_ || !keys_->preferred()) return;
  Descriptor socket = bind_local_socket(name_);
  if (!socket) return;
  const int number = socket.get();
  try {
    listener_.emplace(loop_, BoundPort{std::move(socket)}, kMostAnsweredAtOnce);
  } catch (const NetworkError&) {
    return;
  }
  // So that a solver's forked child closes it, and does not keep the name with nobody to answer.
  loop_.sockets().insert(listening_at_ = number);
  listener_->start(std::bind_front(&Neighbours::answer, this));
}

Listener::Stranger Neighbours::answer(Descriptor caller, const Task& release) {
  const bool is_this_user = peer_is_this_user(caller);
  const auto held = std::make_shared<Talk>(loop_, std::move(caller));
  if (!is_this_user) {
    loop_.after({}, held->lifetime.guard(release));
    return held;
  }
  const auto on_heard = [this, &talk = held->talk, release](const std::string&) {
    try {
      talk.value().say(text_of(keys_->told()));
    } catch (const NetworkError&) {
      // The caller has given up.
    }
    release();
  };
  held->talk.emplace(
      loop_, held->socket, key_, Handshake::Side::kListener, name_,
      ShortTalk::Handlers{[] {}, on_heard, [release](const std::string&) { release(); }});
  return held;
}

}  // namespace quorra::inline platform
