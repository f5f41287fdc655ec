#include "simulated/fabric.h"

#include <algorithm>
#include <deque>

#include "platform/base/errors.h"
#include "simulated/node.h"

namespace quorra::simulated {

// One end of a link, with everything that is on its way from this end to the other.
class Endpoint : public std::enable_shared_from_this<Endpoint> {
 public:
  Endpoint(Node& node, std::string remote)
      : fabric_(node.fabric()),
        node_(node),
        local_(node.address()),
        remote_(std::move(remote)),
        last_heard_(node.now()),
        closed_(!node.running()) {}

  static std::unique_ptr<Link> open(Node& node, const std::string& remote);

  void send(Bytes head, const std::vector<Buffer>& payload);
  void close();
  void reset();
  void blacken();
  bool is_dialled_in_vain() const { return dialled_ && black_ && !closed_; }
  const std::string& remote() const { return remote_; }

 private:
  class Handle;
  struct Frame {
    enum class Kind { kOpen, kData, kClose } kind;
    Bytes head;
    Buffer payload;
    size_t size() const { return head.size() + payload.size(); }
  };

  std::unique_ptr<Link> handle();
  void schedule_pump();
  void pump();
  void launch(Frame frame);
  void arrive();
  void begin_waiting();
  void check_opening();
  void stand_in_line(Node& target, uint64_t process, Time until);
  void knock();
  void deliver();
  void notify_closed(const std::string& reason);

  Fabric& fabric_;
  Node& node_;
  std::string local_;
  std::string remote_;
  Link::Handlers handlers_;
  std::weak_ptr<Endpoint> peer_;
  std::deque<Frame> queued_;
  std::deque<Frame> in_flight_;
  size_t queued_bytes_ = 0;
  size_t in_flight_bytes_ = 0;
  Time last_arrival_;
  Time last_heard_;
  Time last_held_;  // by the other machine, while this end waits to be greeted
  Link::Wait wait_ = Link::Wait::kNone;
  Duration patience_ = kOpeningDeadline;
  bool in_line_ = false;
  bool paid_ = false;
  bool closed_;
  bool dialled_ = false;
  bool opened_ = false;
  bool pumping_ = false;
  bool black_ = false;
};

class Endpoint::Handle final : public Link {
 public:
  explicit Handle(std::shared_ptr<Endpoint> end) : end_(std::move(end)) {}
  ~Handle() override { end_->close(); }

  void start(Handlers handlers) override { end_->handlers_ = std::move(handlers); }
  void send(Bytes head, std::vector<Buffer> payload) override {
    end_->send(std::move(head), payload);
  }
  FrameLimits limits() const override { return end_->fabric_.frame_limits; }
  size_t queued_bytes() const override { return end_->queued_bytes_; }
  Time last_heard() const override { return end_->last_heard_; }
  Wait wait() const override { return end_->wait_; }
  void keep_place() override { end_->patience_ = kLongestLine; }

 private:
  std::shared_ptr<Endpoint> end_;
};

std::unique_ptr<Link> Endpoint::open(Node& node, const std::string& remote) {
  const auto end = std::make_shared<Endpoint>(node, remote);
  end->dialled_ = true;
  if (!end->closed_) end->launch({Frame::Kind::kOpen});
  return end->handle();
}

std::unique_ptr<Link> Endpoint::handle() {
  fabric_.endpoints_[local_].push_back(weak_from_this());
  return std::make_unique<Handle>(shared_from_this());
}

void Endpoint::send(Bytes head, const std::vector<Buffer>& payload) {
  if (closed_) return;
  if (fabric_.tamper) fabric_.tamper(head);
  Bytes joined;
  for (const Buffer& piece : payload)
    joined.insert(joined.end(), piece.view().begin(), piece.view().end());
  QUORRA_CHECK(head.size() <= fabric_.frame_limits.head);  // as a real link does
  QUORRA_CHECK(joined.size() <= fabric_.frame_limits.payload);
  Frame frame{Frame::Kind::kData, std::move(head),
              joined.empty() ? Buffer() : Buffer::copy_of(joined)};
  fabric_.world().mix_into_fingerprint(checksum(frame.head));
  if (fabric_.on_send) fabric_.on_send(node_, remote_, frame.head, frame.payload);
  queued_bytes_ += frame.size();
  queued_.push_back(std::move(frame));
  schedule_pump();
}

void Endpoint::schedule_pump() {
  if (closed_ || queued_.empty() || std::exchange(pumping_, true)) return;
  node_.after({}, [self = shared_from_this()] { self->pump(); });
}

void Endpoint::pump() {
  pumping_ = false;
  if (closed_ || !opened_) return;
  while (!queued_.empty() && in_flight_bytes_ < fabric_.window_bytes) {
    queued_bytes_ -= queued_.front().size();
    if (fabric_.world().chance(fabric_.repeat_chance)) launch(queued_.front());
    launch(std::move(queued_.front()));
    queued_.pop_front();
  }
  if (queued_.empty() && handlers_.on_drained) Task(handlers_.on_drained)();
}

void Endpoint::launch(Frame frame) {
  World& world = fabric_.world();
  last_arrival_ = std::max(last_arrival_, world.now() + world.around(fabric_.latency)) +
                  Duration(static_cast<int64_t>(1e9 * frame.size() / fabric_.bytes_per_second));
  in_flight_bytes_ += frame.size();
  in_flight_.push_back(std::move(frame));
  world.after(last_arrival_ - world.now(), [self = shared_from_this()] { self->arrive(); });
}

// Each call moves the oldest frame in flight, so order holds however the calls are delayed.
void Endpoint::arrive() {
  if (black_ || in_line_ || in_flight_.empty()) return;
  const Task again = [self = shared_from_this()] { self->arrive(); };
  Node* const target = fabric_.find(remote_);
  const bool opening = in_flight_.front().kind == Frame::Kind::kOpen;
  if (!fabric_.reaches(local_, remote_) || (opening && !fabric_.reaches(remote_, local_)) ||
      (target && !target->powered())) {
    return fabric_.stalled_.push_back(again);
  }
  if (!target || !target->running()) return notify_closed("connection refused");
  if (opening) begin_waiting();
  if (target->paused()) {
    fabric_.stalled_.push_back(again);
    return target->run_in(target->process(), [&fabric = fabric_] { fabric.retry_stalled(); });
  }
  if (!opening) return deliver();
  if (paid_ || fabric_.greeting_price + fabric_.exchange_price == 0s) return knock();
  in_line_ = true;
  stand_in_line(*target, target->process(),
                target->door.greetings.join(fabric_.world().now(), fabric_.greeting_price));
}

void Endpoint::begin_waiting() {
  if (wait_ != Link::Wait::kNone) return;
  wait_ = Link::Wait::kUngreeted;
  check_opening();
}

void Endpoint::check_opening() {
  if (opened_ || closed_) return;
  // As the kernel's probes would show.
  const Node* const target = fabric_.find(remote_);
  if (!black_ && fabric_.reaches(local_, remote_) && fabric_.reaches(remote_, local_) && target &&
      target->powered()) {
    last_held_ = node_.now();
  }
  const Duration left =
      std::min(last_heard_ + patience_, std::max(last_heard_, last_held_) + kOpeningDeadline) -
      node_.now();
  if (left <= 0s) return notify_closed("the peer did not answer in time");
  node_.after(std::min(left, kOpeningDeadline / 2), [end = weak_from_this()] {
    if (const auto self = end.lock()) self->check_opening();
  });
}

void Endpoint::stand_in_line(Node& target, uint64_t process, Time until) {
  World& world = fabric_.world();
  if (closed_ || black_) return;
  if (fabric_.reaches(local_, remote_) && fabric_.reaches(remote_, local_) && target.powered() &&
      !target.paused()) {
    if (target.process() != process) return notify_closed("connection reset");
    if (wait_ == Link::Wait::kUngreeted && world.now() >= until) {
      wait_ = Link::Wait::kGreeted;
      if (!node_.door.can_resume || !target.door.can_resume) {
        until = node_.acceptor() ? world.now() + fabric_.exchange_price
                                 : target.door.exchanges.join(world.now(), fabric_.exchange_price);
      }
    }
    if (wait_ == Link::Wait::kGreeted) last_heard_ = node_.now();
    if (world.now() >= until) {
      node_.door.can_resume = target.door.can_resume =
          node_.door.can_resume || target.door.can_resume || node_.acceptor();
      in_line_ = false;
      paid_ = true;
      return arrive();
    }
  }
  constexpr Duration kBetweenLooks = 100ms;
  world.after(until > world.now() ? std::min(until - world.now(), kBetweenLooks) : kBetweenLooks,
              [self = shared_from_this(), &target, process, until] {
                self->stand_in_line(target, process, until);
              });
}

void Endpoint::knock() {
  in_flight_.pop_front();
  Node& target = *fabric_.find(remote_);
  if (!target.acceptor()) return notify_closed("connection refused");
  const auto peer = std::make_shared<Endpoint>(target, local_);
  peer_ = peer;
  peer->peer_ = weak_from_this();
  opened_ = peer->opened_ = true;
  wait_ = Link::Wait::kNone;
  last_heard_ = node_.now();
  schedule_pump();
  target.acceptor()(peer->handle());
}

void Endpoint::deliver() {
  const Frame frame = std::move(in_flight_.front());
  in_flight_.pop_front();
  in_flight_bytes_ -= frame.size();
  const auto peer = peer_.lock();
  if (!peer || peer->closed_) {
    // The peer's own close is still on its way, unless its machine lost power.
    if (!peer || peer->in_flight_.empty()) notify_closed("connection reset");
    return;
  }
  if (frame.kind == Frame::Kind::kClose) return peer->notify_closed("closed by the peer");
  schedule_pump();
  peer->last_heard_ = peer->node_.now();
  const auto on_frame = peer->handlers_.on_frame;  // a copy, because it may destroy the link
  QUORRA_CHECK(on_frame);
  on_frame(frame.head, frame.payload);
}

void Endpoint::notify_closed(const std::string& reason) {
  if (closed_) return;
  node_.after({}, [self = shared_from_this(), reason] {
    const auto on_closed = self->handlers_.on_closed;
    self->close();
    if (on_closed) on_closed(reason);
  });
}

void Endpoint::close() {
  if (std::exchange(closed_, true)) return;
  queued_.clear();
  queued_bytes_ = 0;
  if (node_.powered()) launch({Frame::Kind::kClose});
  // A kill may come from inside a handler, which has been copied. What the handlers own may in
  // turn own this end.
  const auto self = shared_from_this();
  std::exchange(handlers_, {});
}

void Endpoint::reset() {
  blacken();
  notify_closed("connection reset");
  if (const auto peer = peer_.lock()) peer->notify_closed("connection reset");
}

void Endpoint::blacken() {
  black_ = true;
  if (const auto peer = peer_.lock()) peer->black_ = true;
}

void Fabric::heal(const std::string& from, const std::string& to) {
  cuts_.erase({from, to});
  retry_stalled();
}

void Fabric::rejoin(const std::string& address) {
  isolated_.erase(address);
  retry_stalled();
}

void Fabric::heal() {
  cuts_.clear();
  isolated_.clear();
  retry_stalled();
}

bool Fabric::reaches(const std::string& from, const std::string& to) const {
  return !isolated_.contains(from) && !isolated_.contains(to) &&
         (cuts_.empty() || !cuts_.contains({from, to}));
}

void Fabric::reset_links(const Node& node, double probability) {
  for (const auto& end : endpoints_of(node)) {
    if (world_.chance(probability)) end->reset();
  }
}

void Fabric::blacken_links(const Node& node, double probability) {
  last_blackened = world_.now();
  for (const auto& end : endpoints_of(node)) {
    if (world_.chance(probability)) end->blacken();
  }
}

std::set<std::string> Fabric::dialled_in_vain(const Node& node) {
  std::set<std::string> remotes;
  for (const auto& end : endpoints_of(node)) {
    if (end->is_dialled_in_vain()) remotes.insert(end->remote());
  }
  return remotes;
}

void Fabric::plug_in(Node& node) { QUORRA_CHECK(nodes_.emplace(node.address(), &node).second); }

void Fabric::unplug(const Node& node) { nodes_.erase(node.address()); }

Node* Fabric::find(const std::string& address) const {
  const auto found = nodes_.find(address);
  return found == nodes_.end() ? nullptr : found->second;
}

std::unique_ptr<Link> Fabric::connect(Node& from, const std::string& address) {
  return Endpoint::open(from, address);
}

std::vector<std::shared_ptr<Endpoint>> Fabric::endpoints_of(const Node& node) {
  auto& known = endpoints_[node.address()];
  std::erase_if(known, [](const auto& end) { return end.expired(); });
  return {known.begin(), known.end()};
}

void Fabric::end_links_of(const Node& node) {
  for (const auto& end : endpoints_of(node)) end->close();
  retry_stalled();
}

void Fabric::retry_stalled() {
  for (Task& task : std::exchange(stalled_, {})) world_.after({}, std::move(task));
}

}  // namespace quorra::simulated
