// RunWriter's save() and resume(): what the MPI ranks agree on, around the files of saves.h.
#include <fmt/core.h>

#include "client/run_writer.h"
#include "client/shared_folder.h"
#include "platform/os/files.h"
#include "study/directory/code_record.h"
#include "study/directory/shared_inputs.h"
#include "study/rules.h"

namespace quorra::client {

namespace fs = std::filesystem;

std::string RunWriter::restart_dir() {
  const char* const folder = std::getenv(study::kRestartDirVariable);
  return folder && *folder ? fs::absolute(folder).string() : "";
}

// What a rank saves besides its slabs.
struct RunWriter::Saved {
  uint32_t slabs_sent = 0;
  std::vector<uint32_t> rounded_fields;
  std::vector<protocol::PlaceMesh> meshes;
  std::vector<uint64_t> id_digests;
  Bytes step_order;
  Bytes workings;
  QUORRA_FIELDS(slabs_sent, rounded_fields, meshes, id_digests, step_order, workings)
};

void RunWriter::write_save(int64_t checkpoint) {
  const bool awaits_a_visit =
      first() && config_.attempt.claim != 0 && study::first_visit_to(work_dir()) == 0;
  group_.agree({});  // before any rank follows that link
  group_.agree(failure_of([&] {
    if (checkpoint < saves_->checkpoint()) {
      throw UserError(
          fmt::format("it saved checkpoint {}, which is below {}. Number the "
                      "checkpoints upwards from 0, as by the solver's own step",
                      checkpoint, saves_->checkpoint()));
    }
    if (config_.attempt.unbuffered) {
      throw DiskError(
          "it cannot be saved, because it is over runs.client_memory and has no disk to spill "
          "to. Set QUORRA_SPILL_DIR");
    }
    keep_to_saved_meshes();
    check_gap_is_behind();
    // What is saved will count under an attempt whose own inputs may be sound.
    if (config_.attempt.claim != 0)
      study::check_code_was_recorded(config_.dir, work_dir(), config_.claim_token, modules_,
                                     first());
    if (config_.attempt.claim != 0)
      study::check_inputs_were_own(work_dir(), config_.claim_token, first());
  }));
  if (awaits_a_visit) study::await_a_visit(work_dir());
  agree_on_files(
      [&] {
        std::vector<KeptSlab> slabs;
        if (sends()) {
          slabs = transport_->kept_from(saves_->slabs().size());
          check_not_refused(*transport_);
          if (saves_->slabs().size() + slabs.size() != slabs_sent_)
            throw Failure{QUORRA_REFUSED, "its attempt was given up before it could be saved"};
        }
        Saved saved = {slabs_sent_, rounded_fields_,     saved_meshes_,
                       id_digests_, step_order_->save(), workings_->save()};
        saves_->write(checkpoint, std::move(slabs), encode(saved));
      },
      false);
  agree_on_files([&] { first() ? saves_->commit() : void(); }, false);
  has_saved_ = true;
  fork_ = {{attempt_, checkpoint}, false};
}

void RunWriter::read_save(int64_t& checkpoint) {
  const auto agree_on_reading = [this](const Task& read) { agree_on_files(read, true); };
  std::optional<Saves::Head> head;
  agree_on_reading([&] {
    if (first()) head = saves_->find(checkpoint < 0 ? std::nullopt : std::optional(checkpoint));
  });
  group_.broadcast(head);
  if (!head) return;
  Saved saved;
  agree_on_reading([&] { saved = decode<Saved>(saves_->read(*head)); });
  group_.agree(failure_of([&] {
    for (const study::Source& source : layout().sources) {
      if (saved.id_digests.at(source.place) != 0) shuffle_for(source);
    }
  }));
  agree_on_reading([&] { restore(saved); });
  // A rank that fails goes on through the others' waits, so that they need not agree each time.
  std::exception_ptr failure;
  for (; slabs_sent_ < saved.slabs_sent; ++slabs_sent_) {
    wait_for_room();
    if (!sends() || failure) continue;
    try {
      const KeptSlab& kept = saves_->slabs().at(slabs_sent_);
      const bool is_coded = layout().fields[layout().field_of(kept.slab)].error.has_value();
      const Buffer values =
          is_coded ? Buffer::allocate(kept.held_bytes) : store_->take(kept.held_bytes);
      if (is_coded) store_->count(values.size());
      kept.copy(0, kept.parts, values.data());
      transport_->add({kept.slab, values, kept.starts}, config_.over_memory);
    } catch (const std::exception&) {
      failure = std::current_exception();
    }
  }
  agree_on_reading([&] { failure ? std::rethrow_exception(failure) : void(); });
  agree_on_reading([&] { first() ? saves_->drop_later() : void(); });
  has_resumed_ = true;
  fork_ = {head->name(), checkpoint < 0};
  checkpoint = head->checkpoint;
}

void RunWriter::restore(const Saved& saved) {
  for (size_t place = 0; place < id_digests_.size(); ++place) {
    if (saved.id_digests[place] == 0 || saved.id_digests[place] == id_digests_[place]) continue;
    throw UserError(
        fmt::format("rank {} had other cells when it was saved, or another order", group_.rank()));
  }
  saved_meshes_ = saved.meshes;
  keep_to_saved_meshes();
  rounded_fields_ = saved.rounded_fields;
  step_order_->restore(saved.step_order);
  workings_->restore(saved.workings);
}

void RunWriter::keep_to_saved_meshes() {
  std::vector<protocol::PlaceMesh> given = place_meshes_;
  if (config_.attempt.mesh) given.push_back({layout().places[0].name, *config_.attempt.mesh});
  for (const protocol::PlaceMesh& saved : saved_meshes_) {
    const auto now = std::ranges::find(given, saved.place, &protocol::PlaceMesh::place);
    if (now == given.end()) {
      given.push_back(saved);
      if (saved.place != layout().places[0].name) place_meshes_.push_back(saved);
    } else if (study::mesh_mismatch(saved.mesh, now->mesh)) {
      throw UserError(
          fmt::format("the centres, times or order of \"{}\" are not those with which it was saved",
                      saved.place));
    }
  }
  saved_meshes_ = std::move(given);
}

void RunWriter::agree_on_saves(const char* folder, int64_t checkpoint, bool is_resuming) {
  std::string path;
  group_.agree(failure_of([&] {
    path = folder && *folder ? fs::absolute(folder).string()
           : saves_          ? saves_folder_
                             : restart_dir();
  }));
  group_.broadcast(path);
  const SolverGroup::Agreement numbers = group_.agree({}, std::max<int64_t>(checkpoint, -1));
  const auto refuse = [](const std::string& why) { throw SharedFailure{{QUORRA_BAD_INPUT, why}}; };
  if (numbers.lowest_call != numbers.highest_call) {
    refuse(fmt::format("one rank is at checkpoint {}, and another at {}. Give the same number on "
                       "every rank, or let resume choose it",
                       numbers.lowest_call, numbers.highest_call) +
           (is_resuming ? ask_for_fresh_start(path) : ""));
  }
  if (is_resuming && (saves_ || has_begun_))
    refuse("it resumed late. Do so once, before any send or save");
  if (saves_ && path != saves_folder_)
    refuse(fmt::format("it saved in {} after using {}. Keep to one folder", path, saves_folder_));
  if (path.empty() && (!is_resuming || checkpoint >= 0)) {
    refuse(fmt::format("it has no folder for its saves. Set runs.continue_codes or {}, or name one",
                       study::kRestartDirVariable));
  }
  if (saves_ || path.empty()) return;
  saves_folder_ = path;
  saves_.emplace(open_shared_folder(fs::path(path) / study::kSavesFolder),
                 SaveOwner{config_.timeline, config_.attempt.run, config_.model,
                           checksum(encode(layout()), checksum(encode(study::Rules::of(layout())))),
                           static_cast<uint32_t>(group_.size())},
                 attempt_, config_.attempt.token, group_.rank());
}

void RunWriter::agree_on_files(const Task& work, bool is_resuming) {
  const auto failure = [&](quorra_status status, const std::string& why) {
    return Failure{status,
                   fmt::format("it cannot be {} {}: {}", is_resuming ? "resumed from" : "saved in",
                               saves_folder_, why),
                   status == QUORRA_FAILED};
  };
  try {
    group_.agree(failure_of([&] {
      try {
        work();
      } catch (const FileError& error) {
        throw failure(QUORRA_FAILED, error.what());
      } catch (const DiskError& error) {
        throw failure(QUORRA_FAILED, error.what());
      } catch (const Unreadable& error) {  // which may pass
        throw failure(QUORRA_FAILED, error.what());
      } catch (const CorruptData& error) {
        throw failure(QUORRA_BAD_INPUT, std::string("the save is damaged: ") + error.what());
      } catch (const UserError& error) {
        throw failure(QUORRA_BAD_INPUT, error.what());
      }
    }));
  } catch (SharedFailure& shared) {
    if (is_resuming && shared.status == QUORRA_BAD_INPUT)
      shared.reason += ask_for_fresh_start(saves_folder_);
    throw;
  }
}

// Otherwise every later attempt would be refused in the same way. A kill at the wrong moment makes
// a sound solver look like an unsound one, so a run's first fresh start is not charged.
std::string RunWriter::ask_for_fresh_start(const std::string& folder) {
  if (folder.empty() || fs::path(folder) / "" != fs::path(restart_dir()) / "")
    return ". Empty that folder to begin the run afresh";
  failure_of([&] {
    if (!first()) return;
    replace_file(fs::path(folder) / study::kSavesFolder / study::kRefusedMark, "");
    const fs::path aside = restart_dir() + study::kSetAside;
    is_first_fresh_start_ =
        std::ranges::none_of(list_folder(aside.parent_path()), [&](const fs::path& other) {
          return other.filename().native().starts_with(aside.filename().native());
        });
  });
  return ". Quorra's launcher will begin the run afresh";
}

}  // namespace quorra::client
