// An OpenFOAM function object that streams fields to Quorra. docs/openfoam.md is the guide.
#include <quorra/quorra_mpi.h>

#include <chrono>
#include <cmath>
#include <iostream>
#include <numeric>
#include <optional>
#include <quorra/quorra.hpp>

#include "addToRunTimeSelectionTable.H"
#include "fvMeshFunctionObject.H"
#include "labelIOList.H"
#include "volFields.H"

namespace Foam::functionObjects {
namespace {

// As a share of the interval. OpenFOAM lands on its output times far more closely than this.
constexpr double kTimeTolerance = 1e-3;

// A mistake in controlDict, or in how the case is run.
struct Mistake : std::runtime_error {
  using std::runtime_error::runtime_error;
};

// One entry of `fields`, such as "speed U mag;".
struct Source {
  std::string study_field;
  word solver_field;
  word part;  // of a vector: x, y, z or mag
};

std::vector<int64_t> global_cell_ids(const fvMesh& mesh) {
  std::vector<int64_t> ids(mesh.nCells());
  std::iota(ids.begin(), ids.end(), 0);
  if (!Pstream::parRun()) return ids;
  const labelIOList addressing(IOobject("cellProcAddressing", mesh.facesInstance(),
                                        polyMesh::meshSubDir, mesh, IOobject::MUST_READ,
                                        IOobject::NO_WRITE, false));
  return {addressing.begin(), addressing.end()};
}

std::vector<Source> read_sources(const dictionary& dict) {
  const dictionary* fields = dict.findDict("fields");
  if (!fields) throw Mistake("controlDict names no fields. Add, say: fields { depth h; }");
  std::vector<Source> sources;
  for (const entry& line : *fields) {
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
      "writeInterval");
}

}  // namespace

class QuorraStream : public fvMeshFunctionObject {
 public:
  TypeName("quorra");

  QuorraStream(const word& name, const Time& time, const dictionary& dict)
      : fvMeshFunctionObject(name, time, dict) {
    or_stop([&] {
      const std::vector<int64_t> ids = global_cell_ids(mesh_);
      Pstream::parRun() ? run_.emplace(ids, quorra_mpi_group(MPI_COMM_WORLD)) : run_.emplace(ids);
      sources_ = read_sources(dict);
      interval_ = read_interval(dict);
    });
    Info << "Quorra: run " << run_->id() << ", attempt " << run_->attempt() << endl;
  }

  bool execute() override { return true; }

  bool write() override {
    if (!run_ || time_.timeIndex() == time_.startTimeIndex()) return true;
    or_stop([this] {
      check_time();
      for (const Source& source : sources_) send(source);
    });
    if (++step_ == run_->steps()) finish();
    return true;
  }

  bool end() override {
    if (run_) finish();  // too early, which Quorra explains
    return true;
  }

  void updateMesh(const mapPolyMesh&) override {
    if (!run_) return;
    or_stop([] { throw Mistake("the mesh's cells changed. Use a mesh that keeps its cells"); });
  }

 private:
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

  void check_time() const {
    const double wanted = time_.startTime().value() + (step_ + 1) * interval_;
    if (std::abs(time_.value() - wanted) <= kTimeTolerance * interval_) return;
    throw Mistake("step " + Foam::name(step_) + " is due at time " + Foam::name(wanted) +
                  ", but the solver is at " + time_.timeName() +
                  ". Use writeControl adjustableRunTime, or a deltaT that divides writeInterval");
  }

  void send(const Source& source) {
    const tmp<scalarField> values = values_of(source);
    run_->send(source.study_field, step_, values().cdata(), values().size());
  }

  tmp<scalarField> values_of(const Source& source) const {
    const word& name = source.solver_field;
    if (foundObject<volScalarField>(name)) {
      return lookupObject<volScalarField>(name).primitiveField();
    }
    if (!foundObject<volVectorField>(name)) {
      throw Mistake("the solver has no scalar or vector field called " + name +
                    ". Correct `fields` in controlDict");
    }
    const vectorField& vectors = lookupObject<volVectorField>(name).primitiveField();
    if (source.part == "mag") return mag(vectors);
    for (direction axis = 0; axis < vector::nComponents; ++axis) {
      if (source.part == vector::componentNames[axis]) return vectors.component(axis);
    }
    throw Mistake(name + " is a vector. Follow it with x, y, z or mag in controlDict");
  }

  void finish() {
    or_stop([this] { run_->finish(); });
    Info << "Quorra: run " << run_->id() << " counts. Streaming it took " << spent_.count() << " s"
         << endl;
    run_.reset();
  }

  std::optional<quorra::Run> run_;  // until it counts
  std::vector<Source> sources_;
  double interval_ = 0;
  int64_t step_ = 0;
  std::chrono::duration<double> spent_{};
};

defineTypeNameAndDebug(QuorraStream, 0);
addToRunTimeSelectionTable(functionObject, QuorraStream, dictionary);

}  // namespace Foam::functionObjects
