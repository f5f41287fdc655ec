// The solver's interface for C++11 and later. Each call has the contract of its namesake in
// quorra.h, and throws quorra::Error where that returns a status. With MPI, include quorra_mpi.h
// too, and pass quorra_mpi_group(comm).
#ifndef QUORRA_QUORRA_HPP
#define QUORRA_QUORRA_HPP

#include <quorra/quorra.h>

#include <memory>
#include <stdexcept>
#include <string>
#include <type_traits>
#include <utility>
#include <vector>

namespace quorra {

// What a call throws when it fails. what() gives the message.
class Error : public std::runtime_error {
 public:
  // Keeps a copy of the message.
  Error(quorra_status status, const char* message) : std::runtime_error(message), status_(status) {}
  // The kind of failure, which says whether the run may count.
  quorra_status status() const { return status_; }

 private:
  quorra_status status_;
};

// One rank's handle on one attempt at a run. Not thread-safe. Destroying it before finish()
// abandons the attempt, leaving no trace.
class Run {
 public:
  // Begins an attempt at a run of one rank.
  explicit Run(const std::vector<int64_t>& cell_ids, const quorra_options* options = nullptr)
      : Run(cell_ids.data(), cell_ids.size(), nullptr, options) {}
  // Collective. Begins an attempt for the ranks of `group`.
  Run(const std::vector<int64_t>& cell_ids, const quorra_group& group,
      const quorra_options* options = nullptr)
      : Run(cell_ids.data(), cell_ids.size(), &group, options) {}
  // The same, for ids that are not in a vector. `group` and `options` may be null.
  Run(const int64_t* cell_ids, size_t count, const quorra_group* group,
      const quorra_options* options) {
    quorra_run* run = nullptr;
    check(quorra_attach(options, group, cell_ids, count, &run));
    run_.reset(run);
  }

  // Collective. Gives this rank's ids on one of the study's [places], and perhaps `axes`
  // coordinates for each of them.
  void attach_place(const std::string& place, const std::vector<int64_t>& cell_ids,
                    const double* centres = nullptr, size_t axes = 0) {
    check(quorra_attach_place(run_.get(), place.c_str(), cell_ids.data(), cell_ids.size(), centres,
                              axes));
  }

  // Collective. The run is refused unless its ranks have attached so many cells of that place.
  void declare_footprint(int64_t cells, const std::string& place = "mesh") {
    check(quorra_declare_footprint(run_.get(), place.c_str(), cells));
  }

  // Collective. Copies one step of one field, ordered like the cell ids of its place.
  void send(const std::string& field, int64_t step, const double* values, size_t count) {
    check(quorra_send_f64(run_.get(), field.c_str(), step, values, count));
  }
  // The same, for floats.
  void send(const std::string& field, int64_t step, const float* values, size_t count) {
    check(quorra_send_f32(run_.get(), field.c_str(), step, values, count));
  }
  // The same, for a vector, an array, a span or a strided view, from its begin() to its end(); or
  // for one of Eigen's, in its storage order. Nothing says how any other lies in memory, so pass
  // its data() and size() yourself.
  template <class Values>
  void send(const std::string& field, int64_t step, const Values& values) {
    send_elements(field, step, values, 0);
  }

  // Collective. Like send(), but at any time, in the units of the field's [time].
  void send_at(const std::string& field, double time, const double* values, size_t count) {
    check(quorra_send_at_f64(run_.get(), field.c_str(), time, values, count));
  }
  // The same, for floats.
  void send_at(const std::string& field, double time, const float* values, size_t count) {
    check(quorra_send_at_f32(run_.get(), field.c_str(), time, values, count));
  }
  // The same, for whatever send() takes.
  template <class Values>
  void send_at(const std::string& field, double time, const Values& values) {
    send_elements(field, time, values, 0);
  }

  // Collective. Saves what has been sent, with the solver's own checkpoint of this number.
  void save(int64_t checkpoint, const std::string& folder = "") {
    check(quorra_save(run_.get(), checkpoint, folder.c_str()));
  }
  // Collective. Returns the checkpoint from which to go on, or -1 if there is no newest.
  int64_t resume(int64_t checkpoint = QUORRA_NEWEST, const std::string& folder = "") {
    check(quorra_resume(run_.get(), checkpoint, folder.c_str(), &checkpoint));
    return checkpoint;
  }

  // Collective. A short run must give a field's last step or time, before it sends that.
  void ends_at(const std::string& field, double last) {
    check(quorra_ends_at(run_.get(), field.c_str(), last));
  }
  // Collective. Returns once the run counts, with the epoch from which it does.
  int64_t finish() {
    check(quorra_finish(run_.get()));
    return quorra_epoch(run_.get());
  }
  // Gives the attempt up, from any one rank, leaving no trace.
  void abandon(const std::string& reason) { abandon(reason.c_str()); }
  // The same. It allocates nothing, so a signal handler may call it.
  void abandon(const char* reason) { quorra_abandon(run_.get(), reason); }

  // The run's id, from 0.
  int64_t id() const { return quorra_run_id(run_.get()); }
  // Which attempt at the run this is: 1, 2, ...
  int64_t attempt() const { return quorra_attempt(run_.get()); }
  // How many cells the study has, over all ranks.
  int64_t cells() const { return quorra_cell_count(run_.get()); }
  // How many steps of each field a run must send.
  int64_t steps() const { return quorra_step_count(run_.get()); }
  // How many values each step of that field has, over all ranks.
  int64_t cells(const std::string& field) const {
    return quorra_field_cells(run_.get(), field.c_str());
  }
  // How many steps of that field a run must send.
  int64_t steps(const std::string& field) const {
    return quorra_field_steps(run_.get(), field.c_str());
  }
  // The name of that field's place; empty if a run sends no such field.
  std::string place(const std::string& field) const {
    const char* name = quorra_field_place(run_.get(), field.c_str());
    return name ? name : "";
  }
  // The times at which the maps show that field's steps, in seconds; empty if it has none.
  std::vector<double> times(const std::string& field) const {
    return times_from(quorra_field_times, field);
  }
  // The same in the units of the field's [time], which send_at() takes.
  std::vector<double> step_times(const std::string& field) const {
    return times_from(quorra_step_times, field);
  }
  // The study's own number of steps, and the time of the last, or NaN.
  std::pair<int64_t, double> study_end() const {
    std::pair<int64_t, double> end;
    check(quorra_study_end(run_.get(), &end.first, &end.second));
    return end;
  }
  // Collective. The run is refused if others sent that field at other times than these.
  void declare_times(const std::string& field, const std::vector<double>& seconds) {
    check(quorra_declare_times(run_.get(), field.c_str(), seconds.data(), seconds.size()));
  }
  // Collective. See quorra_declare_ended, which is not for solvers.
  void declare_ended() { check(quorra_declare_ended(run_.get())); }
  // The names of the fields that a run must send.
  std::vector<std::string> fields() const {
    std::vector<std::string> names;
    while (const char* name = quorra_field_name(run_.get(), names.size())) names.push_back(name);
    return names;
  }

 private:
  template <class Values>
  using Packed = std::vector<typename std::decay<decltype(*std::declval<Values&>().data())>::type>;

  std::vector<double> times_from(decltype(quorra_step_times)* call,
                                 const std::string& field) const {
    std::vector<double> found(static_cast<size_t>(steps(field)));
    size_t count = 0;
    check(call(run_.get(), field.c_str(), found.data(), &count));
    found.resize(count);
    return found;
  }

  template <class Value>
  void put(const std::string& field, int64_t step, const Value* values, size_t count) {
    send(field, step, values, count);
  }
  template <class Value>
  void put(const std::string& field, double time, const Value* values, size_t count) {
    send_at(field, time, values, count);
  }

  template <class When, class Values>
  auto send_elements(const std::string& field, When when, const Values& values, int)
      -> decltype(void(values.outerStride())) {
    const int64_t lines = values.outerSize(), length = values.innerSize();
    if (values.innerStride() == 1 && (lines == 1 || values.outerStride() == length))
      return put(field, when, values.data(), static_cast<size_t>(lines * length));
    Packed<Values> packed;
    for (int64_t line = 0; line < lines; ++line) {
      for (int64_t at = 0; at < length; ++at)
        packed.push_back(values.data()[line * values.outerStride() + at * values.innerStride()]);
    }
    put(field, when, packed.data(), packed.size());
  }

  template <class When, class Values>
  void send_elements(const std::string& field, When when, const Values& values, long) {
    size_t count = 0;
    bool is_packed = true;
    for (const auto& value : values) is_packed &= &value == values.data() + count++;
    if (is_packed) return put(field, when, values.data(), count);
    Packed<Values> packed;
    for (const auto& value : values) packed.push_back(value);
    put(field, when, packed.data(), count);
  }

  static void check(quorra_status status) {
    if (status != QUORRA_OK) throw Error(status, quorra_error());
  }

  std::unique_ptr<quorra_run, void (*)(quorra_run*)> run_{nullptr, quorra_detach};
};

}  // namespace quorra

#endif
