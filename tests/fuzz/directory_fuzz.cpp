// One file of a study's directory is replaced. What reads it refuses it, or carries on. An
// invitation holds a roster's items, as gossip does.
#include "study/directory/directory.h"
#include "study/directory/spare.h"

#include "cli/operate/invitation.h"
#include "cluster/roster/assignment.h"
#include "harness.h"
#include "launcher/ending.h"
#include "platform/os/files.h"
#include "study/config/study_file.h"
#include "study/directory/contacts.h"
#include "study/directory/high_water_mark.h"
#include "study/directory/origin.h"

namespace quorra {
namespace {

namespace fs = std::filesystem;

constexpr const char* kFiles[] = {"identity",
                                  "secret",
                                  "origin",
                                  "definition",
                                  "invitation",
                                  "coordinators/a",
                                  "witness/created",
                                  "launcher/ending.json",
                                  "roster/tenure",
                                  "roster/study",
                                  "roster/start-keys",
                                  "definition.proposed",
                                  "roster/rank-0.duty",
                                  "roster/rank-0.presence",
                                  "roster/supervisor-a.duty"};

fs::path make_directory() {
  static const study::Study study = study::parse_study(
      "name = 'a'\ncells = 9\nsteps = 2\nfields.depth = {}\nruns.count = 2", "study.toml", "/");
  const fs::path path = fresh_folder() / "study";
  // Always the same secret, or no invitation in the corpus would be to this study.
  study::StudyDirectory::create(path, study).begin_timeline({std::string(64, 'a'), {"earlier"}});
  const study::StudyDirectory directory(path);
  study::FileContacts(directory.path()).announce("a", "a:1", "http://a:2");
  launcher::write_ending(directory.path(), {});
  cluster::Roster roster(directory);
  roster.set(cluster::ServerMode{cluster::ServerMode::Kind::kUp});
  const study::Definition definition{study.text};
  roster.map().post("study", std::string(text_of(encode(definition))));  // as format 7 did
  roster.set(cluster::StartKeys::of(study));
  directory.store(study::Proposal{definition, {"edited"}, 1});
  roster.set(cluster::NodeSpec{"rank-0", cluster::Role::kRank, {"a"}});
  roster.set("rank-0", cluster::NodeStatus{"a:3"});
  roster.set(cluster::NodeSpec{"supervisor-a", cluster::Role::kSupervisor, {"a"}});
  cli::write_invitation(directory, directory.path() / "invitation");
  return directory.path();
}

// Mends the checksum of what follows the first line.
Bytes resealed_identity(ByteView contents) {
  const size_t heading = text_of(contents).find('\n') + 1;
  if (contents.size() < heading + sizeof(uint64_t)) return {};
  const ByteView unsealed = contents.first(contents.size() - sizeof(uint64_t));
  return joined({unsealed, encode(checksum(unsealed.subspan(heading)))});
}

Bytes resealed(const fs::path& file, ByteView contents) {
  if (file == "identity") return resealed_identity(contents);
  if (file != "invitation" && file.parent_path() != "roster") return joined({contents});
  const size_t seal = std::min(contents.size(), study::sealed("", "").size());
  const ByteView text = contents.first(contents.size() - seal);
  return joined({bytes_of(study::sealed(file.filename().string(), text_of(text)))});
}

void read_everything(const fs::path& path) {
  const study::StudyDirectory directory(path);
  study::FileContacts(path).urls();
  study::FileHighWaterMark(directory, "a").read();
  directory.earlier_timelines();
  study::examine_origin(path);
  launcher::read_ending(path);
  cluster::Roster roster(directory);
  roster.wants("a");
  cluster::last_started(roster);
  cluster::cached_definition(roster);
  roster.set_revision("next");
  for (const cluster::NodeSpec& spec : roster.wanted_nodes({})) roster.node_status(spec.name);
  cluster::add_node(roster, cluster::Role::kRank, {"a"}, true);
  directory.definition();
}

}  // namespace

void fuzz(ByteView input) try {
  Decoder decoder(input);
  const std::string file = kFiles[decoder.next<uint8_t>() % std::size(kFiles)];
  const ByteView contents = decoder.rest();
  fs::path path = make_directory();
  if (file == "invitation") {
    // Only a new directory calls the invitation's hosts, and waits 15 s for an answer.
    const study::StudyDirectory first(path);
    study::StudyDirectory::adopt(path / "copy", first.identity_text(), {first.secret()});
  }
  fs::remove(path / study::Entry::kSpare / file);  // or that would be read instead
  write_file(path / file, resealed(file, contents));
  if (file == "invitation") {
    const std::vector<cluster::MapItem> items = cli::accept_invitation(path / file, path / "copy");
    path /= "copy";
    cluster::Roster(study::StudyDirectory(path)).map().merge(items);
  }
  read_everything(path);
} catch (const UserError&) {
}

std::vector<Bytes> fuzz_seeds() {
  const fs::path path = make_directory();
  read_everything(path);
  std::vector<Bytes> seeds;
  for (const char* file : kFiles) {
    seeds.push_back(joined({encode<uint8_t>(seeds.size()), bytes_of(*read_file(path / file))}));
  }
  return seeds;
}

}  // namespace quorra
