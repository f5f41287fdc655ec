#include "synthetic/attempt.h"

#include <unistd.h>

#include <algorithm>
#include <chrono>
#include <cmath>
#include <csignal>
#include <cstdio>
#include <cstdlib>
#include <map>
#include <nlohmann/json.hpp>
#include <thread>

#include "synthetic/portable_math.h"

namespace quorra::synthetic {

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Call, began, seconds)

namespace {

constexpr double kPoison = 1e30;
constexpr char kOwnPlace[] = "mesh";

double seconds_on(clockid_t clock) {
  timespec time;
  clock_gettime(clock, &time);
  return static_cast<double>(time.tv_sec) + 1e-9 * static_cast<double>(time.tv_nsec);
}

void keep_slower(Call& call, const Call& other) {
  if (other.seconds > call.seconds) call = other;
}

// Turns places in the box into cells of a grid with so many columns.
void place_in(Box box, uint64_t columns, std::vector<uint64_t>& ids) {
  for (uint64_t& id : ids) {
    const uint64_t row = uint32_t(id) / uint32_t(box.columns);
    id = (box.first_row + row) * columns + box.first_column + id - row * box.columns;
  }
}

class Attempt {
 public:
  Attempt(const Scenario& scenario, const Rank& rank, uint32_t run)
      : scenario_(scenario), rank_(rank), log_{.run = run} {
    log_.solver_cpu_s = -seconds_on(CLOCK_THREAD_CPUTIME_ID);
    const Ensemble& ensemble = scenario.ensemble;
    if (ensemble.footprint > 0) reach_ = ensemble.reach(run);
    std::vector<uint64_t>& ids = share_of(kOwnPlace, reach_ ? reach_->cells() : ensemble.cells);
    if (reach_) place_in(*reach_, ensemble.columns, ids);
    values_.resize(ids.size());
  }

  AttemptLog play(const quorra_options& options) {
    if (attach(options) && send_steps()) {
      timed(log_.finish, [&] { return quorra_finish(handle_); });
      log_.epoch = quorra_epoch(handle_);
    }
    // Giving these back to the kernel is the solver's work too.
    ids_ = decltype(ids_)();
    values_ = decltype(values_)();
    log_.solver_cpu_s += seconds_on(CLOCK_THREAD_CPUTIME_ID);
    quorra_detach(handle_);
    return std::move(log_);
  }

 private:
  struct Field {
    std::string name;
    const std::vector<uint64_t>* ids;
    uint32_t first_step;  // one that has fewer steps than the others has the run's last
  };

  std::vector<uint64_t>& share_of(const std::string& place, uint64_t cells) {
    return ids_[place] =
               cells_of(scenario_.partition, cells, hash_of({scenario_.ensemble.seed, log_.run}),
                        rank_.group.rank, rank_.group.size);
  }
  static const int64_t* as_signed(const std::vector<uint64_t>& ids) {
    return reinterpret_cast<const int64_t*>(ids.data());
  }

  bool timed(Call& call, auto quorra_call) {
    rank_.barrier();
    log_.solver_cpu_s += seconds_on(CLOCK_THREAD_CPUTIME_ID);
    call.began = wall_clock();
    log_.status = quorra_call();
    call.seconds = wall_clock() - call.began;
    // The call's time has one reading of this clock in it, which is dearer than a small send.
    const double returned = seconds_on(CLOCK_THREAD_CPUTIME_ID);
    const double reading = seconds_on(CLOCK_THREAD_CPUTIME_ID) - returned;
    log_.solver_cpu_s -= returned - reading;
    if (log_.status != QUORRA_OK) log_.error = quorra_error();
    // Ranks share cores here, so one that began on its next step would hold up those still in the
    // call.
    rank_.barrier();
    return log_.status == QUORRA_OK;
  }

  bool attach(const quorra_options& options) {
    const std::vector<uint64_t>& ids = ids_.at(kOwnPlace);
    const auto call = [&] {
      return quorra_attach(&options, &rank_.group, as_signed(ids), ids.size(), &handle_);
    };
    if (!timed(log_.attach, call)) return false;
    log_.attempt = quorra_attempt(handle_);
    const auto declare = [&] {
      return quorra_declare_footprint(handle_, nullptr, reach_->cells());
    };
    if (Call untimed; reach_ && !timed(untimed, declare)) return false;
    std::vector<std::string> names = scenario_.fields;
    if (names.empty()) {
      while (const char* name = quorra_field_name(handle_, names.size())) names.push_back(name);
    }
    return std::ranges::all_of(names, [this](const std::string& name) { return add_field(name); });
  }

  bool add_field(const std::string& name) {
    const char* place = quorra_field_place(handle_, name.c_str());
    if (!place) {  // sending it will fail
      fields_.push_back({name, &ids_.at(kOwnPlace), 0});
      return true;
    }
    if (!ids_.contains(place)) {
      const auto& ids = share_of(place, quorra_field_cells(handle_, name.c_str()));
      const auto call = [&] {
        return quorra_attach_place(handle_, place, as_signed(ids), ids.size(), nullptr, 0);
      };
      if (Call untimed; !timed(untimed, call)) return false;
    }
    const int64_t fewer = quorra_step_count(handle_) - quorra_field_steps(handle_, name.c_str());
    fields_.push_back({name, &ids_.at(place), static_cast<uint32_t>(fewer)});
    return true;
  }

  bool send_steps() {
    const std::optional<uint32_t> fatal_step = scenario_.fatal_step(log_.run, log_.attempt);
    log_.poisoned = fatal_step.has_value();
    for (uint32_t step = 0; step < scenario_.ensemble.steps; ++step) {
      const double ready_at = time_to_send(step);
      for (uint32_t field = 0; field < fields_.size(); ++field) {
        const Field& sent = fields_[field];
        if (step < sent.first_step) continue;
        compute(field, step - sent.first_step, *sent.ids);
        if (rank_.group.rank == 0) sleep_until(ready_at);
        const auto call = [&] {
          return quorra_send_f64(handle_, sent.name.c_str(), step - sent.first_step, values_.data(),
                                 values_.size());
        };
        if (!timed(log_.sends.emplace_back(), call)) return false;
      }
      if (step == fatal_step && !survive_fault()) return false;
    }
    return true;
  }

  // Counted from now, so that time lost in Quorra lengthens the run, as it would a real one.
  double time_to_send(uint32_t step) const {
    const uint32_t steps = scenario_.ensemble.steps;
    const double time = wall_clock() + scenario_.seconds_of(log_.run) / steps;
    return step + 1 == steps ? std::max(time, scenario_.finish_at) : time;
  }

  void compute(uint32_t field, uint32_t step, const std::vector<uint64_t>& ids) {
    values_.resize(ids.size());
    if (!log_.poisoned) {
      return scenario_.ensemble.generate(log_.run, field, step, ids, values_.data());
    }
    for (size_t i = 0; i < ids.size(); ++i) values_[i] = ids[i] % 2 ? kPoison : -kPoison;
  }

  bool survive_fault() {
    if (!rank_.owns_process) {
      log_.status = QUORRA_ABANDONED;
      quorra_abandon(handle_, "the synthetic solver failed on purpose");
      return false;
    }
    rank_.barrier();
    if (scenario_.fault == Fault::kFreeze) return std::raise(SIGSTOP) == 0;
    if (scenario_.fault == Fault::kDie) std::raise(SIGKILL);
    for (;;) pause();
  }

  const Scenario& scenario_;
  const Rank& rank_;
  AttemptLog log_;
  std::optional<Box> reach_;
  std::map<std::string, std::vector<uint64_t>> ids_;  // by place
  std::vector<double> values_;
  std::vector<Field> fields_;
  quorra_run* handle_ = nullptr;
};

}  // namespace

void AttemptLog::merge(const AttemptLog& other) {
  keep_slower(attach, other.attach);
  keep_slower(finish, other.finish);
  sends.resize(std::max(sends.size(), other.sends.size()));
  for (size_t i = 0; i < other.sends.size(); ++i) keep_slower(sends[i], other.sends[i]);
  solver_cpu_s += other.solver_cpu_s;
}

void AttemptLog::append_to(int record) {
  solver_cpu_s -= seconds_on(CLOCK_THREAD_CPUTIME_ID);
  constexpr const char* kOutcomes[] = {"counted",   "bad-input", "refused",
                                       "abandoned", "unknown",   "failed"};
  nlohmann::json json = {{"run", run},           {"attempt", attempt},
                         {"epoch", epoch},       {"outcome", kOutcomes[status]},
                         {"error", error},       {"poisoned", poisoned},
                         {"started", started},   {"attach", attach},
                         {"sends", sends},       {"finish", finish},
                         {"ended", wall_clock()}};
  const std::string line = json.dump() + "\n";
  if (write(record, line.data(), line.size()) < 0) std::perror("the record");
  json.clear();
  solver_cpu_s += seconds_on(CLOCK_THREAD_CPUTIME_ID);
}

AttemptLog play_attempt(const Scenario& scenario, const quorra_options& options, const Rank& rank) {
  return Attempt(scenario, rank, static_cast<uint32_t>(options.run)).play(options);
}

uint32_t launched_run() {
  if (const char* run = std::getenv("QUORRA_RUN")) return static_cast<uint32_t>(std::atol(run));
  std::fputs("error: QUORRA_RUN is not set. Set it to a run's id, or use `quorra run`.\n", stderr);
  std::exit(EXIT_FAILURE);
}

double wall_clock() { return seconds_on(CLOCK_REALTIME); }

void sleep_until(double wall_time) {
  std::this_thread::sleep_for(std::chrono::duration<double>(wall_time - wall_clock()));
}

}  // namespace quorra::synthetic
