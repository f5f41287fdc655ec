// An OpenFOAM function object that streams fields to Quorra. docs/guide/openfoam.md is the guide.
#include <quorra/quorra_mpi.h>

#include <algorithm>
#include <chrono>
#include <cmath>
#include <iostream>
#include <map>
#include <numeric>
#include <optional>
#include <quorra/quorra.hpp>

#include "addToRunTimeSelectionTable.H"
#include "field_checks.h"
#include "fvMeshFunctionObject.H"
#include "mesh_ids.h"
#include "mistake.h"
#include "solutionControl.H"
#include "volFields.H"

namespace Foam::functionObjects {

using namespace quorraDetail;

namespace {

// As a share of the interval. OpenFOAM lands on its output times far more closely than this.
constexpr double kTimeTolerance = 1e-3;

// One entry of `fields`, such as "speed U mag;".
struct Source {
  std::string study_field;
  word solver_field;
  word part;                   // of a vector: x, y, z or mag
  std::optional<label> patch;  // if its place is not the cells
  scalarList times;            // at which its steps are due
  label sent = 0;              // how many of those
};

std::vector<Source> read_sources(const dictionary& dict) {
  const dictionary* fields = dict.findDict("fields");
  if (!fields || fields->empty())
    throw Mistake("controlDict names no fields. Add, say: fields { depth h; }");
  std::vector<Source> sources;
  for (const entry& line : *fields) {
    if (!line.isStream() || line.stream().empty() || line.stream().size() > 2) {
      throw Mistake("controlDict's entry for " + line.keyword() +
                    " is not a field of the solver's. Write, say: depth h; or: speed U mag;");
    }
    ITstream& words = line.stream();
    sources.push_back({line.keyword(), word(words), words.size() > 1 ? word(words) : word()});
  }
  return sources;
}

// Solvers choose their own time steps, so only a control by time gives all runs the same times.
double read_interval(const dictionary& dict) {
  const word control = dict.lookupOrDefault<word>("writeControl", "timeStep");
  const double interval = dict.lookupOrDefault<scalar>("writeInterval", 0);
  if (interval > 0 && (control.find("adjustable") == 0 || control == "runTime")) return interval;
  throw Mistake(
      "the function object has no output times. Give it writeControl adjustableRunTime, and a "
      "writeInterval. For a steady run, add: steady yes;");
}

dictionary residual_control(const fvMesh& mesh) {
  return mesh.solutionDict().subOrEmptyDict("SIMPLE").subOrEmptyDict("residualControl");
}

// Whether the last iteration met the case's residualControl, as the SIMPLE loop judges that.
bool has_converged(const fvMesh& mesh) {
  const dictionary limits = residual_control(mesh);
  bool judged = false;
  for (const entry& solved : mesh.solverPerformanceDict()) {
    for (const entry& limit : limits) {
      if (!wordRe(limit.keyword().c_str(), wordRe::DETECT).match(solved.keyword())) continue;
      if (!(solutionControl::maxResidual(mesh, solved).first() < limit.get<scalar>())) return false;
      judged = true;
      break;
    }
  }
  return judged;
}

}  // namespace

class QuorraStream : public fvMeshFunctionObject {
 public:
  TypeName("quorra");

  // Any program that reads controlDict may load this, such as postProcess or potentialFoam. Only
  // one that advances the time is the solver, so nothing is attached until then.
  QuorraStream(const word& name, const Time& time, const dictionary& dict)
      : fvMeshFunctionObject(name, time, dict), settings_(dict) {}

  bool execute() override {
    freshness_.note_turn();
    if (!is_solving() || !freshness_.note_first_turn()) return true;
    // A steady run attaches only when it has something to send.
    or_stop([this] { steady_ ? void(read_sources(settings_)) : attach_and_plan(); });
    return true;
  }

  bool write() override {
    freshness_.note_turn();
    if (!run_ || !is_solving()) return true;
    or_stop([this] {
      for (Source& source : sources_) {
        if (is_due(source)) send(source);
      }
    });
    const auto is_done = [](const Source& source) { return source.sent == source.times.size(); };
    if (std::all_of(sources_.begin(), sources_.end(), is_done)) finish();
    return true;
  }

  bool end() override {
    freshness_.note_turn();
    if (steady_ && is_solving() && sources_.empty()) {
      or_stop([this] {
        attach();
        check_converged();
        for (Source& source : sources_) send(source);
      });
    }
    if (run_ && !steady_) or_stop([this] { send_up_to_the_end(); });
    if (run_) finish();  // if it is too early, Quorra explains
    return true;
  }

  void updateMesh(const mapPolyMesh&) override {
    if (postProcess || counts_) return;
    or_stop([] { throw Mistake("the mesh's cells changed. Use a mesh that keeps its cells"); });
  }

 private:
  // A mesh with a dynamicMeshDict may well stand still, so its centres decide.
  void check_mesh_is_still() const {
    if (!mesh_.moving() || settings_.lookupOrDefault("movingMesh", false)) return;
    const scalar widths =
        gMax(mag(mesh_.cellCentres() - first_cell_centres_) / cbrt(mesh_.cellVolumes()));
    if (widths <= 0.01) return;
    throw Mistake(
        "the mesh moves, and the maps would show each value where its cell began. If they are "
        "meant to follow each cell wherever it goes, add the entry: movingMesh yes;");
  }

  bool is_solving() const { return !postProcess && time_.timeIndex() != time_.startTimeIndex(); }

  // OpenFOAM would turn an error into a warning, and compute to the end for nothing.
  template <class Work>
  void or_stop(Work work) {
    try {
      const auto began = std::chrono::steady_clock::now();
      work();
      spent_ += std::chrono::steady_clock::now() - began;
    } catch (const std::exception& error) {
      if (run_) run_->abandon(error.what());
      std::cerr << "error: Quorra: " << error.what() << std::endl;
      Pstream::exit(1);
    }
  }

  void attach() {
    const bool compare = settings_.lookupOrDefault("compareMesh", true);
    const std::vector<int64_t> ids = global_cell_ids(mesh_);
    const std::vector<double> centres = coordinates_of(first_cell_centres_);
    quorra_options options = QUORRA_OPTIONS_INIT;
    if (compare) {
      options.centres = centres.data();
      options.axes = vector::nComponents;
    }
    Pstream::parRun() ? run_.emplace(ids, quorra_mpi_group(MPI_COMM_WORLD), &options)
                      : run_.emplace(ids, &options);
    Info << "Quorra: run " << run_->id() << ", attempt " << run_->attempt() << endl;

    sources_ = read_sources(settings_);
    check_names();
    std::map<std::string, label> patches;  // by place
    for (Source& source : sources_) {
      const std::string place = run_->place(source.study_field);
      if (place == "mesh") continue;
      if (patches.count(place) == 0) patches[place] = attach_patch(place, compare);
      source.patch = patches[place];
    }
  }

  // With after_end, the study would fill in a field that controlDict leaves out.
  void check_names() const {
    std::vector<std::string> unnamed = run_->fields();
    for (const Source& source : sources_) {
      const auto found = std::find(unnamed.begin(), unnamed.end(), source.study_field);
      if (found == unnamed.end()) {
        throw Mistake("the study has no field called " + source.study_field +
                      " for a run to send. Correct `fields` in controlDict");
      }
      unnamed.erase(found);
    }
    if (unnamed.empty()) return;
    throw Mistake("controlDict has no entry for " + unnamed.front() +
                  ", which the study needs. Add one to `fields`");
  }

  label attach_patch(const word& place, bool compare) {
    const word name = settings_.subOrEmptyDict("patches").lookupOrDefault(place, place);
    const label index = mesh_.boundaryMesh().findPatchID(name);
    if (index < 0) {
      throw Mistake("the mesh has no patch called " + name +
                    ". Name the study's place after a patch, or add to controlDict: patches { " +
                    place + " PATCH; }");
    }
    const polyPatch& patch = mesh_.boundaryMesh()[index];
    const std::vector<double> centres = coordinates_of(SubList<vector>(
        first_boundary_centres_, patch.size(), patch.start() - mesh_.nInternalFaces()));
    run_->attach_place(place, global_face_ids(mesh_, patch), compare ? centres.data() : nullptr,
                       compare ? vector::nComponents : 0);
    return index;
  }

  bool was_stopped() const { return time_.value() < end_time_ - time_.deltaTValue() / 2; }

  // With after_end, the study would fill in whatever is left.
  void send_up_to_the_end() {
    if (was_stopped()) {
      throw Mistake("it was stopped at " + time_.timeName() +
                    ", before its endTime. For a shorter run, lower that before it starts");
    }
    for (Source& source : sources_) {
      if (is_due(source)) send(source);
      if (source.sent < source.times.size() &&
          source.times[source.sent] <= end_time_ + kTimeTolerance * interval_)
        throw missed(source);
    }
  }

  // An early end proves nothing: a guard against divergence or a limit on the clock brings one too.
  void check_converged() const {
    if (!settings_.lookupOrDefault("mustConverge", true) || has_converged(mesh_)) return;
    if (was_stopped()) {
      throw Mistake("it was stopped at " + time_.timeName() +
                    ", before it had met the residualControl in fvSolution. If that stop means "
                    "that it has converged, give the function object: mustConverge no;");
    }
    if (residual_control(mesh_).empty() && !settings_.found("mustConverge")) return;
    throw Mistake("it had not converged by its endTime, " + time_.timeName() +
                  ". Raise that, or loosen residualControl. To count it all the same, give the "
                  "function object: mustConverge no;");
  }

  // A field is sent at the times that its maps show. If those show none, its steps are spread
  // evenly over the run's.
  void attach_and_plan() {
    attach();
    interval_ = read_interval(settings_);
    for (Source& source : sources_) source.times = studys_times(source.study_field);
    const scalarList listed = settings_.lookupOrDefault("times", scalarList());
    if (!listed.empty() && listed.size() != run_->steps()) {
      throw Mistake("controlDict lists " + Foam::name(listed.size()) +
                    " times, and the study has " + Foam::name(run_->steps()) + " steps");
    }
    std::vector<scalarList> known;
    for (const Source& source : sources_) {
      if (!source.times.empty()) known.push_back(source.times);
    }
    const auto has_all = [this](const scalarList& times) { return times.size() == run_->steps(); };
    const bool is_timed = listed.empty() && std::any_of(known.begin(), known.end(), has_all);
    const scalarList own = !listed.empty() || is_timed ? listed : even_times(run_->steps());
    if (!own.empty()) known.push_back(own);
    const auto lacks_times = [](const Source& source) { return source.times.empty(); };
    const bool must_spread = std::any_of(sources_.begin(), sources_.end(), lacks_times);
    const label intervals = listed.empty() && must_spread ? intervals_if_longer(known) : 0;
    if (intervals > 0) known.push_back(even_times(intervals));
    if (must_spread && listed.empty() && !is_timed) check_case_ends_with(known);
    for (Source& source : sources_) {
      const int64_t steps = run_->steps(source.study_field);
      if (source.times.empty()) {
        const bool is_own = steps == own.size() && intervals == 0;
        source.times = is_own ? own : spread(source.study_field, steps, known);
      }
      run_->declare_times(source.study_field, {source.times.begin(), source.times.end()});
    }
  }

  // Without times, nothing says which of a longer case's output times are meant.
  void check_case_ends_with(const std::vector<scalarList>& known) const {
    const auto lasts = [this](const scalarList& times) {
      return end_time_ - times.last() < (1 - kTimeTolerance) * interval_;
    };
    if (std::any_of(known.begin(), known.end(), lasts)) return;
    const scalar intervals = (end_time_ - time_.startTime().value()) / interval_ + kTimeTolerance;
    throw Mistake("the case has " + Foam::name(label(intervals)) +
                  " output times up to its endTime, and the study has only " +
                  Foam::name(run_->steps()) +
                  " steps, with no times. For the first ones, lower endTime. For others, give the "
                  "study a [time] table");
  }

  // The number of output times up to the study's own end, if no field goes on so long; or 0.
  label intervals_if_longer(const std::vector<scalarList>& known) const {
    const scalar start = time_.startTime().value();
    label intervals = 0;
    if (Pstream::master()) {
      const auto [steps, end] = run_->study_end();
      const bool is_longer = steps > run_->steps();
      intervals = std::isnan(end) ? is_longer * steps : std::lround((end - start) / interval_);
    }
    Pstream::scatter(intervals);
    const auto lasts = [&](const scalarList& times) {
      return (times.last() - start) / interval_ > intervals - 0.5;
    };
    return std::any_of(known.begin(), known.end(), lasts) ? 0 : intervals;
  }

  // Evenly over the longest of the `known` lists that go on to the run's end.
  scalarList spread(const std::string& field, label steps,
                    const std::vector<scalarList>& known) const {
    scalar end = known.front().last();
    for (const scalarList& times : known) end = std::max(end, times.last());
    scalarList all;
    for (const scalarList& times : known) {
      const bool ends_last = end - times.last() <= kTimeTolerance * interval_;
      if (ends_last && times.size() % steps == 0 && times.size() > all.size()) all = times;
    }
    if (all.empty()) {
      throw Mistake("the steps of " + field +
                    " do not divide the study's output times evenly. Give it `time.times`");
    }
    scalarList times(steps);
    forAll(times, step) times[step] = all[(step + 1) * (all.size() / steps) - 1];
    return times;
  }

  // Only the first rank is sure to see the study's directory.
  scalarList studys_times(const std::string& field) const {
    const std::vector<double> seconds =
        Pstream::master() ? run_->times(field) : std::vector<double>();
    scalarList times(seconds.size());
    std::copy(seconds.begin(), seconds.end(), times.begin());
    Pstream::scatter(times);
    return times;
  }

  scalarList even_times(label steps) const {
    const bool may_resume =
        time_.controlDict().lookupOrDefault<word>("startFrom", "latestTime") == "latestTime";
    if (may_resume && time_.startTime().value() != 0) {
      throw Mistake("it began at its latest time, " + Foam::name(time_.startTime().value()) +
                    ", so its steps may not be those of the other runs. Use startFrom startTime, "
                    "or give the study a [time] table");
    }
    scalarList times(steps);
    forAll(times, step) times[step] = time_.startTime().value() + (step + 1) * interval_;
    return times;
  }

  // Throws if its next step's time has gone by.
  bool is_due(const Source& source) const {
    if (source.sent == source.times.size()) return false;
    const double lateness = (time_.value() - source.times[source.sent]) / interval_;
    if (lateness <= kTimeTolerance) return lateness >= -kTimeTolerance;
    throw missed(source);
  }

  Mistake missed(const Source& source) const {
    return Mistake("step " + Foam::name(source.sent) + " of " + source.study_field +
                   " is due at time " + Foam::name(source.times[source.sent]) +
                   ", but the solver is at " + time_.timeName() +
                   ". The study's times must be among the output times, of which the first is one "
                   "writeInterval after the start. Use writeControl adjustableRunTime, or a deltaT "
                   "that divides writeInterval");
  }

  void send(Source& source) {
    check_mesh_is_still();
    const tmp<scalarField> values = values_of(source);
    run_->send(source.study_field, source.sent++, values().cdata(), values().size());
  }

  tmp<scalarField> values_of(const Source& source) const {
    const word& name = source.solver_field;
    if (foundObject<volScalarField>(name)) {
      if (source.part.empty()) return own_values<scalar>(source);
      throw Mistake(name + " is a scalar. Remove the " + source.part + " after it in controlDict");
    }
    if (!foundObject<volVectorField>(name) && foundObject<regIOobject>(name)) {
      throw Mistake(name + " is a " + lookupObject<regIOobject>(name).type() +
                    ", and Quorra takes a scalar or a vector for each cell. Make one from it with "
                    "a function object, such as mag or components");
    }
    if (!foundObject<volVectorField>(name)) {
      throw Mistake("the solver has no scalar or vector field called " + name +
                    ". Correct `fields` in controlDict");
    }
    const vectorField& vectors = own_values<vector>(source);
    if (source.part == "mag") return mag(vectors);
    for (direction axis = 0; axis < vector::nComponents; ++axis) {
      if (source.part == vector::componentNames[axis]) return vectors.component(axis);
    }
    throw Mistake(name + " is a vector. Follow it with x, y, z or mag in controlDict");
  }

  template <class Type>
  const Field<Type>& own_values(const Source& source) const {
    const auto& field = lookupObject<VolField<Type>>(source.solver_field);
    if (!source.patch) check_lives_in_cells(field);
    freshness_.check(obr(), field);
    if (source.patch) return field.boundaryField()[*source.patch];
    return field.primitiveField();
  }

  void finish() {
    or_stop([this] {
      run_->declare_ended();  // it has sent every step, or reached the endTime that it began with
      run_->finish();
    });
    Info << "Quorra: run " << run_->id() << " counts. Streaming it took " << spent_.count() << " s"
         << endl;
    run_.reset();
    counts_ = true;
  }

  const dictionary settings_;
  // Sends the fields once, when the run ends, after however many iterations. Off because a
  // transient run has many steps, and each of them is to be mapped. Turn it on for a steady solver.
  // See journal/plain-options.md.
  const bool steady_ = settings_.lookupOrDefault("steady", false);
  const double end_time_ = time_.endTime().value();
  // The mesh may move before the run attaches.
  const vectorField first_cell_centres_ = mesh_.cellCentres();
  const vectorField first_boundary_centres_{
      SubList<vector>(mesh_.faceCentres(), mesh_.nBoundaryFaces(), mesh_.nInternalFaces())};
  std::optional<quorra::Run> run_;  // until it counts
  bool counts_ = false;
  std::vector<Source> sources_;
  double interval_ = 0;
  Freshness freshness_{mesh_};
  std::chrono::duration<double> spent_{};
};

defineTypeNameAndDebug(QuorraStream, 0);
addToRunTimeSelectionTable(functionObject, QuorraStream, dictionary);

}  // namespace Foam::functionObjects
