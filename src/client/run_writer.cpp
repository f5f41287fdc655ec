#include "client/run_writer.h"

#include <fmt/core.h>

#include "client/centres.h"
#include "client/notify.h"

namespace quorra::client {
namespace {

// In an agreement, a call to send is known by its slab.
constexpr int64_t kFinishCall = -1;
constexpr Duration kReportTimeout = 5s;
constexpr Duration kRoomPoll = 50ms;
constexpr size_t kLongestReason = 2000;
constexpr char kInherited[] =
    "this process is a forked child of the one that attached. Send and finish in the parent";

}  // namespace

template <class Call>
RunWriter::Result RunWriter::guarded(Call call) {
  if (inherited()) return Failure{QUORRA_BAD_INPUT, kInherited};
  if (ended_) return ended_;
  try {
    const Time called = Clock::now();
    call();
    in_calls_ += Clock::now() - called;
    return std::nullopt;
  } catch (const SharedFailure& failure) {
    if (inherited()) return Failure{QUORRA_BAD_INPUT, kInherited};  // forked by a signal handler
    // The ranks stay until the leader knows, because one that returns may well abort them all.
    if (failure.status == QUORRA_BAD_INPUT || failure.status == QUORRA_FAILED) {
      if (first()) report(failure.reason, failure.status == QUORRA_BAD_INPUT);
      failure_of([this] { group_.agree({}); });
    }
    end(failure);
  } catch (...) {
    const Failure failure = current_failure();
    report(failure.reason);
    end(failure);
  }
  return ended_;
}

RunWriter::Result RunWriter::attach(const int64_t* cell_ids, size_t count) {
  return guarded([&] {
    group_.check();
    agree_on_config();
    blocks_.emplace(layout(), group_.size());
    step_order_.emplace(layout());
    value_count_ = count;
    group_.agree(failure_of([&] {
      if (sends()) transport_.emplace(study::StudyDirectory(config_.dir));
      if (!cell_ids && count > 0)
        throw UserError("it gave no usable cell ids. Pass an array of integers");
    }));
    shuffle_.emplace(group_, layout(), *blocks_, std::span(cell_ids, count));
    check_mesh(std::span(cell_ids, count));
    get_admitted();
  });
}

void RunWriter::agree_on_config() {
  const Result failure = failure_of([this] {
    if (!first()) return;
    run_ = choose_run(options_);
    config_ = make_attach_config(options_, static_cast<RunId>(run_), group_.size());
  });
  group_.broadcast(run_);
  group_.agree(failure);
  group_.broadcast(config_);
}

// The ledger compares it with the other runs' meshes, at admission.
void RunWriter::check_mesh(std::span<const int64_t> cell_ids) {
  const auto mesh = fingerprint_centres(group_, options_, cell_ids, layout().cells);
  group_.agree(failure_of([&] {
    if (mesh) check_against_study(*mesh, study::StudyDirectory(config_.dir));
  }));
  config_.attempt.mesh = mesh;
}

void RunWriter::get_admitted() {
  wire::Admitted admitted;
  group_.agree(failure_of([&] {
    if (!first()) return;
    transport_->attach({config_.attempt, layout().senders(group_.size())});
    Waiter(*transport_, config_, options_).until([&](const AsyncTransport::News& news) {
      if (news.admitted) admitted = *news.admitted;
      return news.admitted.has_value();
    });
  }));
  group_.broadcast(admitted);
  attempt_ = admitted.attempt;
  const study::ShardRange block = blocks_->of(group_.rank());
  store_.emplace(layout(), block,
                 config_.attempt.unbuffered ? std::optional(config_.memory_bytes) : std::nullopt);
  if (!sends()) return;
  transport_->start_sending(admitted.routes, {.token = config_.attempt.token,
                                              .block = block,
                                              .keep_bytes = store_->keep_bytes(),
                                              .concurrency = admitted.concurrency,
                                              .on_detour = [this] { detoured_ = true; }});
}

template <class Value>
RunWriter::Result RunWriter::send(const char* field, int64_t step, const Value* values,
                                  size_t count) {
  return guarded([&] {
    wait_for_room();
    SlabIndex slab = 0;
    Buffer block;
    bool rounds = false;
    const auto is_float = [&] { return layout().value_bytes_of(slab) == sizeof(float); };
    const Result failure = failure_of([&] {
      if (transport_) check_not_refused(*transport_);
      slab = step_order_->check_next(field ? field : "", step);
      check_length(slab, values, count);
      block = store_->take(layout().value_bytes_of(slab));
      is_float() ? pack<float>(slab, values, block) : pack<double>(slab, values, block);
      rounds = shuffle_->rounded() && !std::ranges::count(rounded_fields_, layout().field_of(slab));
    });
    if (!agree_on_call(failure, slab, !rounds)) rounded_fields_.push_back(layout().field_of(slab));
    is_float() ? shuffle_->complete(values_in<float>(block))
               : shuffle_->complete(values_in<double>(block));
    step_order_->note_sent(slab);
    // An unbuffered attempt has room for more only when this has been sent.
    const bool urgent = config_.attempt.unbuffered || step_order_->complete();
    if (sends()) transport_->add({slab, std::move(block)}, urgent);
  });
}

template RunWriter::Result RunWriter::send(const char*, int64_t, const float*, size_t);
template RunWriter::Result RunWriter::send(const char*, int64_t, const double*, size_t);

RunWriter::Result RunWriter::refuse_send(std::string_view reason) {
  return guarded([&] {
    wait_for_room();
    group_.agree(Failure{QUORRA_BAD_INPUT, std::string(reason.substr(0, kLongestReason))});
  });
}

SolverGroup::Agreement RunWriter::agree(const Result& failure, int64_t call, bool ready) {
  std::optional<Directions> directions = first() ? transport_->take_directions() : std::nullopt;
  const SolverGroup::Agreement agreement =
      group_.agree(failure, call, ready, directions.has_value());
  if (agreement.news) {
    group_.broadcast(directions);
    if (sends()) transport_->follow(std::move(directions).value());
  }
  return agreement;
}

// The ranks wait together, so that all of them notice if the attempt ends meanwhile.
void RunWriter::wait_for_room() {
  if (!config_.attempt.unbuffered) return;
  std::optional<Waiter> waiter;
  if (first()) waiter.emplace(*transport_, config_, options_);
  const auto has_room = [this](const AsyncTransport::News& news) {
    return store_->has_room(news.dropped_bytes);
  };
  for (bool all_ready = false; !all_ready;) {
    bool ready = true;
    const Result failure = failure_of([&] {
      if (waiter) waiter->check();
      if (sends()) ready = transport_->wait(kRoomPoll, has_room);
    });
    all_ready = agree(failure, 0, ready).ready;
  }
}

void RunWriter::check_length(SlabIndex slab, const void* values, size_t count) const {
  if (count == value_count_ && (values || count == 0)) return;
  throw UserError(
      fmt::format("{} has the wrong length on rank {}: {} values for {} cell ids. Send one value "
                  "for each id given to attach, ghost cells included",
                  step_order_->describe(slab), group_.rank(), values ? count : 0, value_count_));
}

template <class To, class From>
void RunWriter::pack(SlabIndex slab, const From* values, const Buffer& block) {
  const std::optional<Shuffle::BadValue> bad = shuffle_->pack(values, values_in<To>(block));
  if (!bad) return;
  const DefaultArithmetic arithmetic;
  const std::string where = fmt::format("{}, at cell {} on rank {},", step_order_->describe(slab),
                                        bad->cell, group_.rank());
  if (std::isfinite(bad->value)) {
    throw UserError(
        fmt::format("{} is {}, which is beyond the field's precision, float32. If the solver has "
                    "not diverged, give the field precision = \"float64\"",
                    where, bad->value));
  }
  throw UserError(
      fmt::format("{} is {}. Values must be finite: see whether the solver has diverged", where,
                  std::isnan(bad->value) ? "NaN" : "infinite"));
}

bool RunWriter::agree_on_call(const Result& failure, int64_t call, bool claim) {
  const SolverGroup::Agreement agreement = agree(failure, call, claim);
  if (agreement.lowest_call == agreement.highest_call) return agreement.ready;
  const auto describe = [this](int64_t one) {
    return one == kFinishCall ? "called finish"
                              : "sent " + step_order_->describe(static_cast<SlabIndex>(one));
  };
  throw SharedFailure{
      {QUORRA_BAD_INPUT,
       fmt::format("one rank {} while another {}. Make the same calls, in the same order, on "
                   "every rank",
                   describe(agreement.lowest_call), describe(agreement.highest_call))}};
}

RunWriter::Result RunWriter::finish() {
  if (epoch_ != 0) return std::nullopt;
  return guarded([&] {
    wait_for_room();  // to keep in step with any rank that has strayed into send()
    agree_on_call(failure_of([this] { step_order_->check_complete(); }), kFinishCall);
    if (first()) transport_->seal(rounded_fields_);
    give_notice();
    epoch_ = wait_for_outcome();
    transport_.reset();  // first, since its thread may yet begin a detour
    if (!detoured_) store_->allow_reuse();
    end({QUORRA_BAD_INPUT, "it sent a step after finish. Attach anew for another run"});
  });
}

void RunWriter::give_notice() {
  if (config_.notify.empty()) return;
  const auto least = [this](uint32_t own) {
    return static_cast<uint32_t>(group_.agree({}, own).lowest_call);
  };
  const study::FinishNotice notice = {.run = config_.attempt.run,
                                      .attempt = attempt_,
                                      .ranks = static_cast<uint32_t>(group_.size()),
                                      .spare_ranks = least(spare_ranks()),
                                      .attached_ms = whole_milliseconds(Clock::now() - began_),
                                      .in_calls_ms = least(whole_milliseconds(in_calls_))};
  if (first()) notify_launcher(config_.notify, notice);
}

// The other ranks sleep in the reduction, which the first joins whenever it has something to say.
Epoch RunWriter::wait_for_outcome() {
  std::optional<Waiter> waiter;
  if (first()) waiter.emplace(*transport_, config_, options_);
  Epoch epoch = 0;
  while (epoch == 0) {
    const Result failure = failure_of([&] {
      if (!waiter) return;
      waiter->until([&](const AsyncTransport::News& news) {
        if (news.outcome) epoch = news.outcome->epoch;
        return news.directions.has_value();
      });
    });
    epoch = static_cast<Epoch>(agree(failure, epoch).highest_call);
  }
  return epoch;
}

void RunWriter::abandon(std::string_view reason) {
  if (ended_ || inherited()) return;
  const std::string text(reason.substr(0, kLongestReason));
  report(group_.size() == 1 ? "the solver gave it up: " + text
                            : fmt::format("rank {} gave it up: {}", group_.rank(), text));
  group_.withdraw();
  end({QUORRA_ABANDONED, text});
}

// Only a courtesy: an attempt that is never sealed can never count.
void RunWriter::report(const std::string& reason, bool bad_input) {
  if (config_.dir.empty()) return;
  failure_of([&] {
    if (!transport_) transport_.emplace(study::StudyDirectory(config_.dir));
    if (first()) transport_->attach({config_.attempt, layout().senders(group_.size())});
    transport_->abandon({.token = config_.attempt.token, .reason = reason, .bad_input = bad_input});
    transport_->wait(kReportTimeout,
                     [](const AsyncTransport::News& news) { return news.outcome.has_value(); });
  });
}

void RunWriter::end(const Failure& failure) {
  ended_ = failure;
  transport_.reset();
  shuffle_.reset();
  store_.reset();
}

}  // namespace quorra::client
