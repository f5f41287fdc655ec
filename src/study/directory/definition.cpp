#include "study/directory/definition.h"

#include <fmt/format.h>

#include "platform/base/errors.h"
#include "platform/os/files.h"
#include "platform/os/held_folder.h"
#include "study/directory/spare.h"

namespace quorra::study {
namespace {

namespace fs = std::filesystem;

struct Record {
  Definition definition;
  bool wrote_study_file = false;  // and not the user
  bool wrote_table = false;
  QUORRA_FIELDS(definition, wrote_study_file, wrote_table)
};

std::string contents_of(const Record& record) {
  Bytes bytes = encode(record);
  Encoder(bytes).put(checksum(bytes));
  return std::string(text_of(bytes));
}

std::optional<Record> record_in(const std::optional<std::string>& contents) {
  if (!contents || contents->size() <= sizeof(uint64_t)) return std::nullopt;
  const ByteView bytes = bytes_of(*contents);
  const ByteView body = bytes.first(bytes.size() - sizeof(uint64_t));
  if (checksum(body) != decode<uint64_t>(bytes.last(sizeof(uint64_t)))) return std::nullopt;
  return decode<Record>(body);
}

// Returns whether the file is now Quorra's copy of `text`.
bool renew_copy(const fs::path& file, bool was_ours, const std::string& old_text,
                const std::string& text) {
  if (text.empty()) return false;
  if (std::error_code error;
      fs::symlink_status(reach(file), error).type() != fs::file_type::not_found) {
    if (!was_ours) return false;
    const std::optional<std::string> present = try_read_file(file);
    if (present != old_text || present == text) return present == text;
  }
  replace_file(file, text);
  return true;
}

}  // namespace

std::string digest_of(const Study& study) {
  return fmt::format("{:016x}", checksum(encode(Definition{study.text, study.table_text})));
}

bool has_definition(const fs::path& study_path) {
  return record_in(read_with_spare(study_path, Entry::kDefinition)).has_value();
}

Definition read_definition(const fs::path& study_path) {
  const fs::path file = study_path / Entry::kDefinition;
  const std::optional<std::string> contents = read_with_spare(study_path, Entry::kDefinition);
  if (std::optional<Record> record = record_in(contents)) return std::move(record->definition);
  throw UserError(
      fmt::format("cannot read {}: {}.\n  The study's results are safe. Give `quorra up` or "
                  "`quorra run` the study's file, which writes it again.",
                  file.string(), contents ? "it is damaged" : "it is missing"));
}

void store_definition(const fs::path& study_path, const Definition& definition) {
  Record old;
  try {
    old = record_in(read_with_spare(study_path, Entry::kDefinition)).value_or(Record());
  } catch (const FileError&) {
    // It is about to be replaced, and the copies for people are then left alone.
  }
  const std::string contents =
      contents_of({definition,
                   renew_copy(study_path / Entry::kStudyFile, old.wrote_study_file,
                              old.definition.study, definition.study),
                   renew_copy(study_path / Entry::kTable, old.wrote_table, old.definition.table,
                              definition.table)});
  store_with_spare(study_path, Entry::kDefinition, contents);
}

}  // namespace quorra::study
