// Refuses a field whose maps would be wrong: it has no values in the cells, or they are stale.
#pragma once

#include <algorithm>
#include <optional>
#include <utility>

#include "calculatedFvPatchFields.H"
#include "mistake.h"
#include "volFields.H"

namespace Foam::functionObjects::quorraDetail {

template <class Type>
using VolField = GeometricField<Type, fvPatchField, volMesh>;

// Collective, as are the checks that use it.
inline bool on_any_rank(bool here) { return returnReduce(here, orOp<bool>()); }

template <class Type>
bool has_nonzero(const Field<Type>& values) {
  return std::any_of(values.begin(), values.end(),
                     [](const Type& value) { return value != pTraits<Type>::zero; });
}

// Such as wallShearStress, yPlus and wallHeatFlux. What they compute is on `calculated` patches,
// which tells them from a field that is at rest beside a boundary condition.
template <class Type>
void check_lives_in_cells(const VolField<Type>& field) {
  if (on_any_rank(has_nonzero(field.primitiveField()))) return;
  bool on_boundary = false;
  for (const fvPatchField<Type>& patch : field.boundaryField()) {
    on_boundary |= isType<calculatedFvPatchField<Type>>(patch) && has_nonzero(patch);
  }
  if (!on_any_rank(on_boundary)) return;
  throw Mistake(field.name() +
                " has values only on the boundary, so its maps of the cells would be all zeros. In "
                "the study file, give the field a `place` that is named after a patch");
}

// The fields that controlDict's function objects make this one from, by the names that they give to
// their results: mag(U), add(U,V), Ux, or whatever `result` says.
inline wordList inputs_of(const word& name, const Time& time) {
  wordList inputs;
  const dictionary functions = time.controlDict().subOrEmptyDict("functions");
  for (const entry& function : functions) {
    if (!function.isDict() || !function.dict().lookupOrDefault("enabled", true)) continue;
    const dictionary& maker = function.dict();
    const word type = maker.lookupOrDefault("type", word());
    const std::string operands =
        name.find(type + "(") == 0
            ? "," + name.substr(type.size() + 1, name.size() - type.size() - 2) + ","
            : "";
    for (const char* key : {"field", "fields"}) {
      const entry* given = maker.findEntry(key, keyType::LITERAL);
      if (!given || !given->isStream()) continue;
      for (const token& one : given->stream()) {
        if (!one.isStringType() || one.stringToken() == name) continue;
        const std::string& input = one.stringToken();
        const bool is_operand = operands.find("," + input + ",") != operands.npos;
        const bool is_whole = type == "components" && name.find(input) == 0;
        if (maker.found("result") ? maker.get<word>("result") == name : is_operand || is_whole)
          inputs.append(word(input));
      }
    }
  }
  return inputs;
}

// Whether a function object has had its last turn.
inline bool has_any_stopped(const Time& time) {
  const dictionary functions = time.controlDict().subOrEmptyDict("functions");
  for (const entry& function : functions) {
    if (function.isDict() && function.dict().lookupOrDefault("timeEnd", VGREAT) < time.value())
      return true;
  }
  return false;
}

// Follows a function object's turns, to tell which fields were computed for the present time.
class Freshness {
 public:
  explicit Freshness(const fvMesh& mesh)
      : mesh_(mesh), time_(mesh.time()), at_first_(mesh.thisDb().toc()) {}

  // Call it whenever OpenFOAM calls the function object.
  void note_turn() {
    if (time_index_ == time_.timeIndex()) return;
    missed_a_turn_ = std::exchange(time_index_, time_.timeIndex()) + 1 < time_.timeIndex();
    previous_turn_ = std::exchange(this_turn_, mesh_.getEvent());
  }

  // Call it after that, once the solver has begun. Returns false in every turn but the first.
  bool note_first_turn() {
    if (first_turn_) return false;
    first_turn_ = this_turn_;
    saw_first_step_ = time_index_ == time_.startTimeIndex() + 1;
    return true;
  }

  // Collective. Throws Mistake if `field`, or one in `fields` that it is made from, is stale.
  template <class Type>
  void check(const objectRegistry& fields, const VolField<Type>& field) const {
    check_up_to_date(field);
    check_inputs_of(fields, field);
  }

 private:
  // Whether it is a function object's. Most give theirs to the registry. The likes of
  // nearWallFields keep their own, but make them only after the solver has made all of its.
  bool is_made(const regIOobject& field) const {
    return field.ownedByRegistry() || !at_first_.found(field.name());
  }

  // The registry numbers each change to a field, as an event. This is the first of the last changes
  // that the solver has made to its own fields since the previous turn; 0 if it has made none.
  label solvers_first_change() const {
    label first = 0;
    for (const regIOobject* object : mesh_.thisDb()) {
      const bool is_field = isA<volScalarField>(*object) || isA<volVectorField>(*object);
      if (!is_field || is_made(*object) || object->eventNo() <= previous_turn_) continue;
      first = first == 0 ? object->eventNo() : std::min(first, object->eventNo());
    }
    return first;
  }

  // A function object's result is as old as that object's last turn.
  // One that has not changed since the start is a constant, unless it was never computed at all.
  // The start lasts until Quorra's first turn for one that was read from a file; and for any, if
  // that turn was in the first time step, and its maker cannot merely have stopped.
  template <class Type>
  void check_up_to_date(const VolField<Type>& field) const {
    const bool old = field.eventNo() < solvers_first_change();
    if (!on_any_rank(is_made(field) && old)) return;
    const bool was_read =
        field.readOpt() == IOobject::MUST_READ && field.writeOpt() == IOobject::NO_WRITE;
    const bool lasts = was_read || (saw_first_step_ && !has_any_stopped(time_));
    const bool changed =
        on_any_rank(field.eventNo() > (lasts ? first_turn_.value_or(this_turn_) : construction_));
    if (!changed && on_any_rank(has_nonzero(field.primitiveField()))) return;
    throw Mistake(field.name() + " has not been computed for time " + time_.timeName() +
                  ", so its maps would show an earlier one. In controlDict, put the function "
                  "object that makes it before Quorra's, and let both execute at every time step");
  }

  // What is made at every time step may still be made from something older.
  void check_inputs_of(const objectRegistry& fields, const regIOobject& result) const {
    for (const word& name : inputs_of(result.name(), time_)) {
      const regIOobject* input = mesh_.findObject<regIOobject>(name);
      if (!input || !is_made(result)) continue;
      // Such a result is of this time step, though the likes of limitFields may follow it.
      const bool is_fresh =
          !is_made(*input) && !missed_a_turn_ && result.eventNo() > previous_turn_;
      if (on_any_rank(!is_fresh && input->eventNo() > result.eventNo())) {
        throw Mistake(result.name() + " was made before " + name + " had been computed for time " +
                      time_.timeName() +
                      ", so its maps would show an earlier one. In controlDict, list each function "
                      "object after the one whose result it uses");
      }
      check_up_to_date_if<scalar, vector, symmTensor, tensor>(fields, name);
      check_inputs_of(fields, *input);  // which is older, or the solver's, so this ends
    }
  }

  template <class... Types>
  void check_up_to_date_if(const objectRegistry& fields, const word& name) const {
    ((fields.foundObject<VolField<Types>>(name)
          ? check_up_to_date(fields.lookupObject<VolField<Types>>(name))
          : void()),
     ...);
  }

  const fvMesh& mesh_;
  const Time& time_;
  const wordHashSet at_first_;            // the names of the objects that there were
  label time_index_ = time_.timeIndex();  // of this turn
  bool missed_a_turn_ = false;            // in the time step before this one
  bool saw_first_step_ = false;
  // This and the next three are events: see solvers_first_change.
  const label construction_ = mesh_.getEvent();
  std::optional<label> first_turn_;
  label previous_turn_ = 0;
  label this_turn_ = construction_;
};

}  // namespace Foam::functionObjects::quorraDetail
