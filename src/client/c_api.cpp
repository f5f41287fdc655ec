#include <quorra/quorra.h>

#include <cmath>

#include "client/centres.h"
#include "client/fork_gate.h"
#include "client/parameters.h"
#include "client/run_writer.h"
#include "platform/os/files.h"
#include "study/directory/names.h"
#include "study/directory/origin.h"
#include "study/directory/spare.h"
#include "study/directory/trust.h"
#include "study/step_times.h"

struct quorra_run : quorra::client::RunWriter {
  using RunWriter::RunWriter;
};

namespace {

using quorra::client::AtWork;

thread_local std::string last_message;
thread_local const char* last_error = "";

struct Free {
  void operator()(quorra_run* run) const {
    const AtWork at_work(true);
    if (run && !run->inherited() && !run->in_call()) delete run;
  }
};

quorra_status out_of_memory() {
  last_error = "the solver is out of memory.";
  return QUORRA_FAILED;
}

// Nothing may be thrown past here, even while a failure is being explained.
template <class Call>
quorra_status answer(quorra_run* run, Call call) noexcept {
  const AtWork at_work(true);
  try {
    if (!run) {
      last_error = "the handle is NULL. Check the status that quorra_attach returned.";
      return QUORRA_BAD_INPUT;
    }
    const quorra::client::RunWriter::Result failure = call();
    if (!failure) return QUORRA_OK;
    last_message = run->inherited() ? explain_to_child(*failure, run->run())
                                    : explain(*failure, run->run(), run->epoch() != 0);
    last_error = last_message.c_str();
    return failure->status;
  } catch (const std::exception&) {
    return out_of_memory();
  }
}

template <class Call>
quorra_status answer_about_directory(Call call) noexcept {
  const AtWork at_work(true);
  std::optional failure = quorra::client::failure_of(call);
  if (!failure) return QUORRA_OK;
  last_message = std::move(failure->reason);
  last_error = last_message.c_str();
  return QUORRA_BAD_INPUT;
}

const quorra::study::Source* source_of(const quorra_run* run, const char* field) {
  for (const quorra::study::Source& source : run->layout().sources) {
    if (field && source.name == field && source.is_sent()) return &source;
  }
  return nullptr;
}

template <class Value>
quorra_status send(quorra_run* run, const char* field, quorra::client::When when,
                   const Value* values, size_t count) {
  return answer(run, [&] { return run->send(field, when, std::span(values, values ? count : 0)); });
}

quorra_status give_times(const quorra_run* run, const char* field, bool in_seconds, double* times,
                         size_t* count) {
  return answer_about_directory([&] {
    if (!run || !count) throw quorra::UserError("an argument is NULL.");
    *count = 0;
    const auto* source = source_of(run, field);
    if (!source) return;
    const size_t index = source - run->layout().sources.data();
    auto time = quorra::study::read_definition(run->study_path()).times.of_sources.at(index);
    if (!time) return;
    if (!times) throw quorra::UserError("an argument is NULL.");
    const quorra::client::DefaultArithmetic arithmetic;
    run->rely_on_times(index, quorra::study::seconds_of(*time, source->steps));
    if (!in_seconds) time->units.clear();
    std::ranges::copy(quorra::study::seconds_of(*time, source->steps), times);
    *count = source->steps;
  });
}

}  // namespace

quorra_status quorra_attach(const quorra_options* options, const quorra_group* group,
                            const int64_t* cell_ids, size_t count, quorra_run** run) {
  std::unique_ptr<quorra_run, Free> made(new (std::nothrow) quorra_run(options, group));
  if (run) *run = nullptr;
  if (!made) return out_of_memory();
  const quorra_status status =
      answer(run ? made.get() : nullptr, [&] { return made->attach(cell_ids, count); });
  if (status == QUORRA_OK) *run = made.release();
  return status;
}

quorra_status quorra_attach_place(quorra_run* run, const char* place, const int64_t* cell_ids,
                                  size_t count, const double* centres, size_t axes) {
  return answer(run, [&] { return run->attach_place(place, cell_ids, count, centres, axes); });
}

quorra_status quorra_declare_footprint(quorra_run* run, const char* place, int64_t cells) {
  return answer(run, [&] { return run->declare_footprint(place, cells); });
}

quorra_status quorra_send_f64(quorra_run* run, const char* field, int64_t step,
                              const double* values, size_t count) {
  return send(run, field, {step}, values, count);
}

quorra_status quorra_send_f32(quorra_run* run, const char* field, int64_t step, const float* values,
                              size_t count) {
  return send(run, field, {step}, values, count);
}

quorra_status quorra_send_at_f64(quorra_run* run, const char* field, double time,
                                 const double* values, size_t count) {
  return send(run, field, {.time = time}, values, count);
}

quorra_status quorra_send_at_f32(quorra_run* run, const char* field, double time,
                                 const float* values, size_t count) {
  return send(run, field, {.time = time}, values, count);
}

quorra_status quorra_refuse_send(quorra_run* run, const char* reason) {
  return answer(run, [&] { return run->refuse_send(reason ? reason : "no reason was given"); });
}

quorra_status quorra_save(quorra_run* run, int64_t checkpoint, const char* folder) {
  return answer(run, [&] { return run->save(folder, checkpoint); });
}

quorra_status quorra_resume(quorra_run* run, int64_t checkpoint, const char* folder,
                            int64_t* found) {
  const quorra_status status = answer(run, [&] { return run->resume(folder, checkpoint); });
  if (found) *found = status == QUORRA_OK ? checkpoint : -1;
  return status;
}

quorra_status quorra_ends_at(quorra_run* run, const char* field, double last) {
  return answer(run, [&] { return run->ends_at(field, last); });
}

quorra_status quorra_finish(quorra_run* run) {
  return answer(run, [&] { return run->finish(); });
}

void quorra_abandon(quorra_run* run, const char* reason) {
  // Before glibc 2.35, to unwind takes a lock, which a fork may have copied.
  if (!run || run->inherited()) return;
  if (!reason) reason = "no reason was given";
  if (quorra::client::is_in_signal_handler()) return run->abandon_in_handler(reason);
  answer(run, [&] { return run->abandon(reason); });
}

void quorra_detach(quorra_run* run) {
  quorra_abandon(run, "it detached before it had finished");
  if (run && !run->inherited() && !quorra::client::is_in_signal_handler()) Free()(run);
}

static auto hold_checked(const char* dir) {
  auto held = dir ? quorra::study::hold_study_directory(dir) : std::nullopt;
  if (!held) throw quorra::UserError("there is no such directory.");
  quorra::study::check_name(dir);
  return held;
}

quorra_status quorra_recheck_directory(const char* dir) {
  return answer_about_directory([&] { hold_checked(dir); });
}

quorra_status quorra_check_directory(const char* dir) {
  return answer_about_directory([&] {
    const auto held = hold_checked(dir);
    // The caller reads `secret` for itself.
    if (quorra::is_there(quorra::study::spare_of(dir, quorra::study::Entry::kIdentity)) &&
        quorra::study::examine_origin(dir) != quorra::study::Origin::kMaybeCopy) {
      quorra::study::StudyDirectory(dir).mend();
    }
  });
}

quorra_status quorra_directory_is_copy(const char* dir, int* is_copy) {
  return answer_about_directory([&] {
    if (!dir || !is_copy) throw quorra::UserError("an argument is NULL.");
    *is_copy = quorra::study::examine_origin(dir) == quorra::study::Origin::kMaybeCopy;
  });
}

quorra_status quorra_check_centres(const char* dir, const char* place, const double* centres,
                                   size_t count, size_t axes) {
  return answer_about_directory([&] {
    if (!dir || !place || !centres) throw quorra::UserError("an argument is NULL.");
    quorra::client::check_centres(quorra::study::StudyDirectory(dir), place, centres, count, axes);
  });
}

quorra_status quorra_evaluate(const void* formula, size_t formula_bytes, const double* inputs,
                              size_t count, double* results) {
  return answer_about_directory([&] {
    quorra::Decoder decoder({static_cast<const std::byte*>(formula), formula_bytes});
    const auto decoded = decoder.next<quorra::study::Formula>();
    quorra::study::Formula::DryMarks marks{{}, NAN};
    if (!decoder.rest().empty()) decoder.get(marks.of_inputs);
    std::vector<quorra::study::CellValues> arrays;
    while (arrays.size() < decoded.names.size())
      arrays.emplace_back(std::span(inputs + arrays.size() * count, count));
    const quorra::client::DefaultArithmetic arithmetic;
    decoded.evaluate(arrays, 0, {results, count}, marks);
  });
}

quorra_status quorra_get_parameters(const quorra_options* options, const char** text,
                                    size_t* bytes) {
  const AtWork at_work(true);
  std::optional failure = quorra::client::failure_of([&] {
    if (!text || !bytes) throw quorra::UserError("an argument is NULL.");
    last_message = quorra::client::fetch_parameters(quorra::client::complete_options(options));
    *text = last_message.data(), *bytes = last_message.size();
  });
  last_error = "";
  if (!failure) return QUORRA_OK;
  last_message = "the run's parameters cannot be had: " + failure->reason;
  last_error = last_message.c_str();
  return failure->status;
}

const char* quorra_error(void) { return last_error; }

const char* quorra_version(void) { return QUORRA_VERSION; }

const char* quorra_directory(const quorra_run* run) { return run->study_path().c_str(); }
double quorra_patience(const quorra_run* run) { return run->patience_s(); }
int64_t quorra_run_id(const quorra_run* run) { return run->run(); }
int64_t quorra_attempt(const quorra_run* run) { return run->attempt(); }
int64_t quorra_epoch(const quorra_run* run) { return run->epoch(); }
int quorra_sends_may_wait(const quorra_run* run) { return run->over_memory(); }
int64_t quorra_cell_count(const quorra_run* run) { return run->layout().places[0].cells; }

int64_t quorra_step_count(const quorra_run* run) {
  uint32_t most = 0;
  for (const quorra::study::Source& source : run->layout().sources)
    most = std::max(most, source.steps);
  return most;
}

const char* quorra_field_name(const quorra_run* run, size_t index) {
  const std::vector<quorra::study::Source>& sources = run->layout().sources;
  return index < sources.size() && sources[index].is_sent() ? sources[index].name.c_str() : nullptr;
}

int64_t quorra_field_steps(const quorra_run* run, const char* field) {
  const auto* source = source_of(run, field);
  return source ? source->steps : 0;
}

int64_t quorra_field_cells(const quorra_run* run, const char* field) {
  const auto* source = source_of(run, field);
  return source ? run->layout().places[source->place].cells : 0;
}

const char* quorra_field_place(const quorra_run* run, const char* field) {
  const auto* source = source_of(run, field);
  return source ? run->layout().places[source->place].name.c_str() : nullptr;
}

int quorra_field_takes_nan(const quorra_run* run, const char* field) {
  const auto* source = source_of(run, field);
  return source && source->missing;
}

quorra_status quorra_step_times(const quorra_run* run, const char* field, double* times,
                                size_t* count) {
  return give_times(run, field, false, times, count);
}

quorra_status quorra_field_times(const quorra_run* run, const char* field, double* seconds,
                                 size_t* count) {
  return give_times(run, field, true, seconds, count);
}

quorra_status quorra_study_end(const quorra_run* run, int64_t* steps, double* seconds) {
  return answer_about_directory([&] {
    if (!run || !steps || !seconds) throw quorra::UserError("an argument is NULL.");
    const auto times = quorra::study::read_definition(run->study_path()).times;
    *steps = times.steps;
    *seconds =
        times.of_study ? quorra::study::seconds_of(*times.of_study, times.steps).back() : NAN;
  });
}

quorra_status quorra_declare_times(quorra_run* run, const char* field, const double* seconds,
                                   size_t count) {
  return answer(run, [&] { return run->declare_times(field, seconds, count); });
}

quorra_status quorra_declare_ended(quorra_run* run) {
  return answer(run, [&] { return run->declare_ended(); });
}

quorra_status quorra_declare_module(quorra_run* run, const char* file) {
  return answer(run, [&] { return run->declare_module(file ? file : ""); });
}

quorra_status quorra_declare_order(quorra_run* run, const char* what, const char* order) {
  return answer(run, [&] { return run->declare_order(what ? what : "", order ? order : ""); });
}
