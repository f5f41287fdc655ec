#include "cluster/etcd/gate.h"

#include "platform/env/disk.h"

namespace quorra::cluster {
namespace {

// Fewer than on a link's port, because each may hold OpenSSL's buffers.
constexpr size_t kMostStrangers = 1024;
constexpr Duration kOpeningDeadline = 5s;
constexpr Duration kLongestRest = 50ms;
constexpr size_t kPieceBytes = 32 << 10;
constexpr int kPiecesPerTurn = 16;

Descriptor bound(const Gate::Way& way) {
  Descriptor socket = way.folder.bind(way.socket);
  if (!socket) {
    throw DiskError("cannot make a socket in " + way.folder.path().string() + ": " + error_text());
  }
  return socket;
}

}  // namespace

void StepQueue::push(Task step) {
  steps_.push_back(std::move(step));
  if (steps_.size() > 2 * kMostStrangers) steps_.pop_front();
}

Task StepQueue::pop() {
  QUORRA_CHECK(!empty());
  took_newest_ = !took_newest_;
  Task step = std::move(took_newest_ ? steps_.back() : steps_.front());
  took_newest_ ? steps_.pop_back() : steps_.pop_front();
  return step;
}

// One connection through the gate.
class Gate::Passage : public std::enable_shared_from_this<Passage> {
 public:
  Passage(Gate& gate, Descriptor caller, Task release) : gate_(gate), release_(std::move(release)) {
    (gate_.destination_ ? near_ : far_) = std::make_unique<Socket>(gate_.loop_, std::move(caller));
    gate_.loop_.after(kOpeningDeadline, task([this] {
                        if (release_) close();
                      }));
    if (gate_.destination_) {
      dial(*gate_.destination_);
    } else {
      far_->when_readable(in_turn([this] { answer(); }));
    }
  }

 private:
  // One direction.
  struct Flow {
    Stream& from;
    Socket& from_socket;
    Stream& to;
    Socket& to_socket;
    Bytes room = Bytes(kPieceBytes);
    ByteView unsent;
  };

  // A task that takes `step` if the passage is still there, and closes it if that fails.
  Task task(Task step) {
    return lifetime_.guard([this, step = std::move(step)] {
      try {
        step();
      } catch (const NetworkError&) {
        close();
      }
    });
  }

  Task in_turn(Task step) {
    return lifetime_.guard([this, step = task(std::move(step))] { gate_.take_in_turn(step); });
  }

  // Destroys this.
  void close() {
    if (release_) return std::exchange(release_, nullptr)();
    gate_.passages_.extract(this);
  }

  void dial(const Destination& destination) {
    dialing_ = Socket::dial(gate_.loop_, destination.address, [&, this](auto socket, auto&) {
      if (!socket) return close();
      far_ = std::move(socket);
      tls_.emplace(*far_, gate_.way_.tls, destination.name);
      task([this] { shake_hands(); })();
    });
  }

  void answer() {
    // Turned away before it has sent a request, a client knows that it may safely try elsewhere.
    if (!gate_.way_.folder.has(gate_.way_.socket)) return close();
    tls_.emplace(*far_, gate_.way_.tls, "");
    shake_hands();
  }

  void shake_hands() {
    if (tls_.value().open()) return begin();
    const Task again = in_turn([this] { shake_hands(); });
    tls_.value().flush() ? far_->when_readable(again) : far_->when_writable(again);
  }

  void begin() {
    if (!near_) {
      Descriptor etcd = gate_.way_.folder.connect(gate_.way_.socket);
      if (!etcd) return close();
      near_ = std::make_unique<Socket>(gate_.loop_, std::move(etcd));
    }
    gate_.passages_.emplace(this, shared_from_this());
    std::exchange(release_, nullptr)();
    last_moved_ = gate_.loop_.now();
    if (const auto limit = gate_.way_.silence_limit) watch_for_silence(*limit);
    for (Flow* flow : {&inwards_.emplace(Flow{tls_.value(), *far_, *near_, *near_}),
                       &outwards_.emplace(Flow{*near_, *near_, tls_.value(), *far_})}) {
      gate_.loop_.after({}, task([this, flow] { pump(*flow); }));
    }
  }

  // It reads only when all that it read before has gone on. So a slow reader holds back the writer,
  // and a side that closes has had all its bytes passed on.
  void pump(Flow& flow) {
    const Task again = task([this, &flow] { pump(flow); });
    for (int piece = 0; piece < kPiecesPerTurn; ++piece) {
      flow.unsent = flow.unsent.subspan(flow.to.write_from(flow.unsent));
      if (!flow.to.flush() || !flow.unsent.empty()) return flow.to_socket.when_writable(again);
      flow.unsent = ByteView(flow.room).first(flow.from.read_into(flow.room));
      if (flow.unsent.empty()) return flow.from_socket.when_readable(again);
      last_moved_ = gate_.loop_.now();
    }
    gate_.loop_.after({}, again);
  }

  void watch_for_silence(Duration limit) {
    gate_.loop_.after(last_moved_ + limit - gate_.loop_.now(), task([this, limit] {
                        gate_.loop_.now() - last_moved_ >= limit ? close()
                                                                 : watch_for_silence(limit);
                      }));
  }

  Gate& gate_;
  Task release_;  // until the far end has proved itself
  std::shared_ptr<void> dialing_;
  std::unique_ptr<Socket> near_, far_;  // to etcd, and on the network
  std::optional<TlsStream> tls_;
  std::optional<Flow> inwards_, outwards_;
  Time last_moved_;
  Lifetime lifetime_;
};

Gate::Gate(OsLoop& loop, Way way, BoundPort port)
    : loop_(loop), way_(std::move(way)), listener_(loop, std::move(port), kMostStrangers) {
  open();
}

Gate::Gate(OsLoop& loop, Way way, Destination destination)
    : loop_(loop),
      way_(std::move(way)),
      destination_(std::move(destination)),
      listener_(loop, {bound(way_)}, kMostStrangers) {
  open();
}

Gate::~Gate() {
  if (destination_) way_.folder.remove(way_.socket);
}

void Gate::open() {
  listener_.start([this](Descriptor caller, Task release) {
    return std::make_shared<Passage>(*this, std::move(caller), std::move(release));
  });
}

void Gate::take_in_turn(Task step) {
  steps_.push(std::move(step));
  if (!stepping_) take_next_step();
}

void Gate::take_next_step() {
  stepping_ = !steps_.empty();
  if (!stepping_) return;
  const Task step = steps_.pop();
  const Time began = loop_.now();
  step();
  loop_.after(std::min(loop_.now() - began, kLongestRest),
              lifetime_.guard([this] { take_next_step(); }));
}

}  // namespace quorra::cluster
