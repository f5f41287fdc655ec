#include "study/directory/definition.h"

#include <fmt/format.h>

#include <mutex>

#include "platform/base/errors.h"
#include "platform/os/files.h"
#include "platform/os/held_folder.h"
#include "study/directory/checksummed.h"
#include "study/directory/spare.h"

namespace quorra::study {
namespace {

namespace fs = std::filesystem;

// Which of the copies for people Quorra wrote, and not the user.
struct Copies {
  bool study_file = false;
  bool table = false;
  QUORRA_FIELDS(study_file, table)
};

// What one of the two files holds.
template <class Contents>
struct Record {
  Contents contents;
  Copies copies;
};

std::optional<Record<Cache>> decode_cache(const std::optional<std::string>& contents) {
  std::optional<Decoder> decoder = if_sound(contents);
  if (!decoder) return std::nullopt;
  Record<Cache> record;
  auto& [definition, mark] = record.contents;
  decoder->get(definition.study);
  decoder->get(definition.table);
  decoder->get(definition.times);
  decoder->get(record.copies);
  if (decoder->rest().empty()) return record;  // format 7 ends here
  decoder->get(definition.meshes);
  decoder->get(mark);
  return record;
}

// A start reads the cache dozens of times. So the last large one that was read or written is
// remembered by the seal of its spare, which is a checksum of all that it holds, and is believed
// first.
class LastCache {
 public:
  std::optional<Record<Cache>> if_it_is_in(const fs::path& study_path) {
    const std::scoped_lock lock(mutex_);
    const bool is_it = record_ && seal_ == seal_on_spare(study_path, Entry::kDefinition);
    return is_it ? record_ : std::nullopt;
  }

  // Returns the record, which then shares its table with the last if they have the same.
  Record<Cache> remember(Record<Cache> record, std::string_view contents) {
    if (contents.size() < kSmallest) return record;
    const std::scoped_lock lock(mutex_);
    TableText& table = record.contents.definition.table;
    if (record_ && record_->contents.definition.table == table)
      table = record_->contents.definition.table;
    seal_ = seal_of(name_of(Entry::kDefinition), contents);
    return record_.emplace(std::move(record));
  }

 private:
  static constexpr size_t kSmallest = 1 << 20;
  std::mutex mutex_;
  std::string seal_;
  std::optional<Record<Cache>> record_;
};

LastCache& last_cache() {
  static LastCache last;
  return last;
}

std::optional<Record<Cache>> cache_in(const fs::path& study_path) {
  if (auto record = last_cache().if_it_is_in(study_path)) return record;
  const std::optional<std::string> contents = read_with_spare(study_path, Entry::kDefinition);
  std::optional<Record<Cache>> record = decode_cache(contents);
  if (!record) return std::nullopt;
  return last_cache().remember(std::move(*record), *contents);
}

void write(const fs::path& study_path, const Cache& cache, Copies copies) {
  const auto& [study, table, meshes, times] = cache.definition;
  const size_t room = table.view().size() + table.view().size() / 8 + study.size();
  const Bytes contents = checksummed_within(room, study, table, times, copies, meshes, cache.mark);
  store_with_spare(study_path, Entry::kDefinition, text_of(contents));
  last_cache().remember({cache, copies}, text_of(contents));
}

std::optional<Record<Proposal>> proposal_in(const fs::path& study_path) {
  const std::optional<std::string> contents = read_file(study_path / Entry::kProposal);
  std::optional<Decoder> decoder = if_sound(contents);
  if (!decoder) return std::nullopt;
  Record<Proposal> record{decoder->next<Proposal>(), decoder->next<Copies>()};
  if (decoder->rest().empty()) return record;
  decoder->get(record.contents.revision);
  decoder->get(record.contents.given);
  if (!decoder->rest().empty()) decoder->get(record.contents.added_ranks);
  return record;
}

// Returns whether the file is now Quorra's copy of `text`.
bool renew_copy(const fs::path& file, bool was_ours, std::string_view old_text,
                std::string_view text, bool is_an_edit) {
  if (text.empty()) return false;
  if (std::error_code error;
      fs::symlink_status(reach(file), error).type() != fs::file_type::not_found) {
    if (!was_ours) return false;
    // Another process may have renewed it. But if it has an edit already, the user made that here.
    if (!has_contents(file, old_text)) return !is_an_edit && has_contents(file, text);
    if (old_text == text) return true;
  }
  replace_file(file, text, mode_within(file.parent_path()));
  return true;
}

// Makes the copies, which are of what was last started here, those of `now`.
Copies renew_copies(const fs::path& study_path, const Definition& now, bool is_an_edit = false) {
  Record<Definition> old;
  try {
    if (auto proposal = proposal_in(study_path)) {
      old = {std::move(proposal->contents.definition), proposal->copies};
    } else if (auto cache = cache_in(study_path)) {
      old = {std::move(cache->contents.definition), cache->copies};
    }
  } catch (const FileError&) {
    // It is about to be replaced, and the copies are then left alone.
  }
  return {renew_copy(study_path / Entry::kStudyFile, old.copies.study_file, old.contents.study,
                     now.study, is_an_edit),
          renew_copy(study_path / Entry::kTable, old.copies.table, old.contents.table.of_design(),
                     now.table.of_design(), is_an_edit)};
}

std::string digest_of(const std::string& study, const TableText& table) {
  return fmt::format("{:016x}", checksum(bytes_of(study), checksum(bytes_of(table.view()))));
}

}  // namespace

std::string digest_of(const Definition& definition) {
  return digest_of(definition.study, definition.table);
}

std::string digest_of(const Study& study) { return digest_of(study.text, study.table_text); }

std::string bytes_for_ledger(const Definition& definition) {
  return fmt::format("{}{}", definition.table.view(), bytes_after_table(definition));
}

std::string bytes_after_table(const Definition& definition) {
  Bytes rest = encode(Definition{definition.study, "", definition.meshes, definition.times});
  Encoder(rest).put(uint64_t{definition.table.view().size()});
  return std::string(text_of(rest));
}

Definition definition_in(std::string_view bytes) {
  if (bytes.size() < sizeof(uint64_t)) throw CorruptData("a definition is cut short");
  const std::string_view body = bytes.substr(0, bytes.size() - sizeof(uint64_t));
  const auto table = decode<uint64_t>(bytes_of(bytes.substr(body.size())));
  if (table > body.size()) throw CorruptData("a definition's table is cut short");
  auto definition = decode<Definition>(bytes_of(body.substr(table)));
  definition.table = std::string(body.substr(0, table));
  return definition;
}

std::optional<Cache> read_cache(const fs::path& study_path) {
  std::optional<Record<Cache>> record = cache_in(study_path);
  return record ? std::optional(std::move(record->contents)) : std::nullopt;
}

std::optional<Proposal> read_proposal(const fs::path& study_path) {
  std::optional<Record<Proposal>> record = proposal_in(study_path);
  return record ? std::optional(std::move(record->contents)) : std::nullopt;
}

bool has_proposal(const fs::path& study_path) { return is_there(study_path / Entry::kProposal); }

Definition read_definition(const fs::path& study_path) {
  if (auto proposal = read_proposal(study_path)) return std::move(proposal->definition);
  if (auto cache = read_cache(study_path)) return std::move(cache->definition);
  const fs::path file = study_path / Entry::kDefinition;
  throw UserError(
      fmt::format("cannot read {}: {}.\n  The study's results are safe. Give `quorra up` or "
                  "`quorra run` the study's file, which writes it again.",
                  file.string(), is_there(file) ? "it is damaged" : "it is missing"));
}

void store_cache(const fs::path& study_path, const Cache& cache) {
  const std::optional<Record<Proposal>> proposal = proposal_in(study_path);
  write(study_path, cache,
        proposal ? proposal->copies : renew_copies(study_path, cache.definition));
}

void store_proposal(const fs::path& study_path, const Proposal& proposal) {
  const Copies copies = renew_copies(study_path, proposal.definition, true);
  replace_file(
      study_path / Entry::kProposal,
      checksummed(proposal, copies, proposal.revision, proposal.given, proposal.added_ranks),
      mode_within(study_path));
}

void withdraw_proposal(const fs::path& study_path, const Proposal& proposal) {
  const auto is_another = [&] { return read_proposal(study_path).value_or(proposal) != proposal; };
  if (!has_proposal(study_path) || is_another()) return;
  if (const std::optional<Cache> cache = read_cache(study_path))
    write(study_path, *cache, renew_copies(study_path, cache->definition));
  if (!is_another()) remove_file(study_path / Entry::kProposal);
}

}  // namespace quorra::study
