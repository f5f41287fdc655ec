#pragma once

#include <deque>
#include <optional>
#include <set>

#include "simulated/fabric.h"

namespace quorra::simulated {

// Callers who are served one at a time, in the order of their coming.
class Line {
 public:
  // Returns when this one will have been served.
  Time join(Time now, Duration price);
  // For how long the first in line has waited.
  Duration backlog(Time now) const;

 private:
  std::deque<std::pair<Time, Time>> callers_;  // when each came, and will have been served
};

// One machine, which runs one process at a time. It is that process's Loop and Network. A new node
// is already running, so a test may use it without start(). Don't run the world once it is gone.
class Node final : public Loop, public Network {
 public:
  Node(Fabric& fabric, std::string address);
  ~Node() override;

  const std::string& address() const { return address_; }
  World& world() const { return fabric_.world(); }
  Fabric& fabric() const { return fabric_; }

  // Begins a new process, in place of any other. It owns what `program` returns until it ends.
  void start(const std::function<std::shared_ptr<void>()>& program);
  // Ends the process, even from inside it: from this moment it does nothing that others can see.
  // Its peers find their links closed.
  void kill();
  // Likewise, but its peers hear nothing until the next start().
  void cut_power();
  void pause() { paused_ = true; }
  // Like pause(), but its clock stops too, as in a suspended virtual machine.
  void suspend();
  void resume();

  bool running() const { return running_; }
  bool powered() const { return powered_; }
  bool paused() const { return paused_; }
  // Some work that it was given while `work_time` was longer than now has yet to end.
  bool still_slowed() const {
    return work_under_way_.upper_bound(work_time) != work_under_way_.end();
  }
  // Some work is still waiting out one of the delays below.
  bool still_delayed() const { return world().now() < delayed_until_; }
  // Changes whenever a process ends.
  uint64_t process() const { return process_; }
  // Runs `task` as part of that process: now, when it resumes, or never if it has ended.
  void run_in(uint64_t process, Task task);

  // How long offloaded work typically waits to run, and then again to report.
  Duration work_time = 500us;
  bool work_stalls = true;      // now and then a wait is twenty times as long as the usual longest
  Duration background_delay{};  // added to the first of the two waits, for checkpoints too
  Duration background_queue{};  // likewise, but only for Lane::kBackground
  Duration compute_delay{};     // likewise
  Duration commit_disk_delay{};
  Duration load_delay{};  // likewise
  Duration copy_delay{};  // likewise

  Time now() const override { return world().read_clock() - time_lost_; }
  uint64_t random() override { return world().random(); }
  void after(Duration delay, Task task) override;
  void offload(Lane lane, Task work, Task done) override;
  std::unique_ptr<Link> connect(const std::string& address) override;
  void listen(Acceptor accept) override { acceptor_ = std::move(accept); }
  Duration backlog() const override;
  const Acceptor& acceptor() const { return acceptor_; }

  // What the present process has for opening links.
  struct Door {
    Line greetings, exchanges;
    bool can_resume = false;
  } door;

 private:
  Fabric& fabric_;
  std::string address_;
  uint64_t process_ = 1;
  bool running_ = true;
  bool powered_ = true;
  bool paused_ = false;
  std::optional<Time> suspended_at_;
  Duration time_lost_{};
  std::vector<Task> held_;
  std::multiset<Duration> work_under_way_;  // the `work_time` at which each piece began
  Time delayed_until_;
  Acceptor acceptor_;
  std::shared_ptr<void> program_;  // outlives a kill, which may come from inside it
};

}  // namespace quorra::simulated
