#include "simulated/node.h"

namespace quorra::simulated {

Time Line::join(Time now, Duration price) {
  while (!callers_.empty() && callers_.front().second <= now) callers_.pop_front();
  return callers_.emplace_back(now, (callers_.empty() ? now : callers_.back().second) + price)
      .second;
}

Duration Line::backlog(Time now) const {
  const auto first = std::ranges::upper_bound(callers_, now, {}, &std::pair<Time, Time>::second);
  return first == callers_.end() ? Duration{} : now - first->first;
}

Node::Node(Fabric& fabric, std::string address) : fabric_(fabric), address_(std::move(address)) {
  fabric_.plug_in(*this);
}

Node::~Node() {
  kill();
  program_.reset();
  fabric_.unplug(*this);
}

void Node::start(const std::function<std::shared_ptr<void>()>& program) {
  kill();
  program_.reset();
  held_.clear();
  acceptor_ = nullptr;
  door = {};
  running_ = powered_ = true;
  ++process_;
  fabric_.retry_stalled();
  program_ = program();
}

void Node::kill() {
  if (!std::exchange(running_, false)) return;
  ++process_;
  paused_ = false;
  suspended_at_.reset();
  work_under_way_.clear();
  fabric_.end_links_of(*this);
}

void Node::cut_power() {
  powered_ = false;
  kill();
}

void Node::suspend() {
  pause();
  if (!suspended_at_) suspended_at_ = world().now();
}

void Node::resume() {
  if (!paused_) return;
  // Stays paused until the held tasks run, so that nothing overtakes them.
  world().after({}, [this, process = process_] {
    if (process != process_) return;
    paused_ = false;
    if (suspended_at_) time_lost_ += world().now() - *std::exchange(suspended_at_, std::nullopt);
    for (Task& task : std::exchange(held_, {})) run_in(process, std::move(task));
  });
}

void Node::run_in(uint64_t process, Task task) {
  if (process != process_ || !running_) return;
  if (paused_) return held_.push_back(std::move(task));
  task();
}

void Node::after(Duration delay, Task task) {
  world().after(delay, [this, process = process_, task = std::move(task)]() mutable {
    run_in(process, std::move(task));
  });
}

void Node::offload(Lane lane, Task work, Task done) {
  const bool is_housekeeping = lane == Lane::kBackground || lane == Lane::kCheckpoint;
  const Duration typical = work_time * (is_housekeeping ? 10 : 1);
  // Bounded, so that the last job of a slow period does not outlast it by minutes.
  const auto wait = [this, typical] {
    if (!work_stalls) return Duration(world().below(2 * typical.count() + 1));
    return std::min<Duration>(world().around(typical), 50s);
  };
  const Duration delay = lane == Lane::kBackground   ? background_delay + background_queue
                         : lane == Lane::kCheckpoint ? background_delay
                         : lane == Lane::kLoad       ? load_delay
                         : lane == Lane::kCopy       ? copy_delay
                         : lane == Lane::kCompute    ? compute_delay
                         : lane == Lane::kCommitDisk ? commit_disk_delay
                                                     : Duration{};
  delayed_until_ = std::max(delayed_until_, world().now() + delay);
  Task report = [this, entry = work_under_way_.insert(work_time), done = std::move(done)] {
    work_under_way_.erase(entry);
    done();
  };
  after(delay + wait(), [this, wait, work = std::move(work), report = std::move(report)]() mutable {
    std::exchange(work, nullptr)();
    after(wait(), std::move(report));
  });
}

Duration Node::backlog() const {
  return std::max(door.greetings.backlog(world().now()), door.exchanges.backlog(world().now()));
}

std::unique_ptr<Link> Node::connect(const std::string& address) {
  return fabric_.connect(*this, address);
}

}  // namespace quorra::simulated
