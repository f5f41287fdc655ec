#include "rank/ledger_replica.h"

#include <algorithm>

namespace quorra::rank {
namespace {

constexpr uint64_t kChecksPerScrub = 30;
constexpr uint64_t kChecksMissedInAHang = 5;
constexpr Duration kRetryPause = 200ms;

// A keepsake holds this, and then its checksum, since the process may be killed as it writes.
struct Synced {
  Term promise = 0;
  protocol::Head head;
  QUORRA_FIELDS(promise, head)
};

// The seed tells whether that process was sure.
Bytes with_checksum(const Synced& synced, bool is_sure) {
  Bytes bytes = encode(synced);
  Encoder(bytes).put(checksum(bytes, is_sure ? 0 : 1));
  return bytes;
}

protocol::Ledger& emptied_ledger(RankContext& context) {
  const RankConfig& config = context.config;
  return context.ledger = protocol::Ledger(config.layout.shards(), config.ledger_log_bytes);
}

}  // namespace

LedgerReplica::LedgerReplica(RankContext& context)
    : context_(context),
      file_(context.volume.disk, context.config.study_id, context.name(), emptied_ledger(context),
            context.config.ledger_room, std::bind_front(&DiskSpace::take_spare, &context.space),
            context.loop.random()),
      promised_(std::max(file_.recovered_promise(), context.ledger.head().term)),
      synced_promise_(promised_),
      early_promises_(file_.recovered_promises()),
      persisted_(context.ledger.head()) {
  // Or a rank that keeps restarting before it has caught up would fill the disk with ledgers.
  if (persisted_.index > 0 && has_all_in_keepsake(false)) file_.remove_last_set_aside();
  update_keepsake();
  // Before any record can take its room.
  context.space.note_ledger_bytes(file_.bytes());
  try {
    context.space.renew_spare();
  } catch (const DiskFull&) {
    context.space.note_refusal();
  }
}

bool LedgerReplica::has_all_in_keepsake(bool of_a_sure_process) const {
  const ByteView keepsake = context_.config.keepsake;
  if (keepsake.empty()) return false;
  const auto synced = Decoder(keepsake).next<Synced>();
  const Bytes sound = with_checksum(synced, of_a_sure_process);
  return std::ranges::equal(sound, keepsake.first(sound.size())) &&
         synced.promise <= synced_promise_ && context_.ledger.extends(synced.head);
}

// A process that is not sure vouches only for what is in a file that it has made itself.
void LedgerReplica::update_keepsake() const {
  const MutableBytes keepsake = context_.config.keepsake;
  std::ranges::fill(keepsake, std::byte{0});
  if (keepsake.empty() || (!remembers_ && file_.is_inherited())) return;
  const Bytes bytes = with_checksum({synced_promise_, persisted_}, remembers_);
  QUORRA_CHECK(bytes.size() <= keepsake.size());
  std::ranges::copy(bytes, keepsake.begin());
}

void LedgerReplica::note_caught_up() {
  if (!std::exchange(remembers_, true)) update_keepsake();
}

void LedgerReplica::promise(Term term) {
  promised_ = std::max(promised_, term);
  write_if_behind();
}

void LedgerReplica::receive(const protocol::Excerpt& excerpt) {
  if (context_.ledger.merge(excerpt)) return write_if_behind();
  if (!excerpt.snapshot && !context_.ledger.extends(excerpt.after)) {
    throw CorruptData("the leader's entries do not fit this rank's ledger");
  }
  protocol::Ledger leaders(context_.config.layout.shards());
  if (leaders.merge(excerpt) && leaders.supersedes(context_.ledger.history())) {
    context_.fail("its ledger is from when the study had one host. It will fetch the present one");
    const auto forget = [&disk = context_.volume.disk] {
      for (const std::string& name : disk.list()) {
        if (LedgerFile::is_set_aside(name)) disk.remove(name);
      }
      disk.remove(LedgerFile::kName);
      disk.sync_names();
    };
    return context_.run(Lane::kCommitDisk, forget, nullptr);
  }
  // Were it only to hang up and call again, the leader would wait for it for ever.
  context_.fail(
      "it has seen entries published that the leader lacks, so the study has been restored or "
      "rolled back without it. If that was meant, empty its directory");
}

bool LedgerReplica::hangs() const { return busy_ && checks_missed_ >= kChecksMissedInAHang; }

void LedgerReplica::set_relied_on(bool relied_on) {
  if (!std::exchange(relied_on_, relied_on) && relied_on) ++rereadings_asked_;
  if (!is_reread() && !busy_) check_disk();
}

void LedgerReplica::check_disk() {
  checks_missed_ = busy_ ? checks_missed_ + 1 : 0;
  if (std::exchange(busy_, true)) return;
  context_.run(
      Lane::kCommitDisk,
      [this, scrub = ++checks_ % kChecksPerScrub == 0 || !is_reread(), sure = remembers_] {
        if (sure && (scrub || file_.may_need_set_aside())) file_.remove_set_aside();
        file_.check_present();
        file_.keep_room();
        if (scrub) file_.scrub();
      },
      [this, asked = rereadings_asked_](bool sound) {
        busy_ = false;
        if (sound) rereadings_done_ = asked;
        write_if_behind();
      });
}

void LedgerReplica::write_if_behind() {
  const protocol::Head head = context_.ledger.head();
  if (context_.loop.now() < retry_at_) return;  // check_disk() will call again
  if (busy_ || (promised_ == synced_promise_ && head == persisted_)) return;
  busy_ = true;
  checks_missed_ = 0;
  const protocol::Ledger& ledger = context_.ledger;
  std::optional<LedgerFile::Update> whole;
  if (ledger.is_worth_condensing(file_.bytes() - file_.growth(), file_.growth()))
    whole = {promised_, ledger.condensed()};
  context_.run(
      Lane::kCommitDisk,
      [this, whole = std::move(whole),
       update = LedgerFile::Update{promised_, ledger.excerpt_after(persisted_)}] {
        if (!whole || !file_.replace_all(*whole)) file_.write(update);
        context_.space.note_ledger_bytes(file_.bytes());
      },
      [this, head, promised = promised_, started = context_.loop.now()](bool sound) {
        busy_ = false;
        // After a refused append, a new file may still be made, so it is tried at once.
        refusals_ = sound ? 0 : refusals_ + 1;
        if (refused()) retry_at_ = context_.loop.now() + kRetryPause;
        if (!sound) return write_if_behind();
        context_.stats.syncs += 1;
        context_.stats.sync_ns += (context_.loop.now() - started).count();
        if (head.index == 0) early_promises_.push_back(promised);
        synced_promise_ = promised;
        persisted_ = head;
        update_keepsake();
        is_reread() ? write_if_behind() : check_disk();
      });
}

}  // namespace quorra::rank
