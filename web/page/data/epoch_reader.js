// Reads several selections from one epoch, and remembers that epoch's answers.

const MOST_REMEMBERED_BYTES = 192e6;

export class EpochReader {
  #api;
  #epoch = -1;
  #answers = new Map(); // of #epoch, oldest first

  constructor(api) {
    this.#api = api;
  }

  // Ranks have the newest epoch in memory, and may have to replay their logs for a named one. So
  // this names one only for the answers that a commit overtook.
  async readNewest(selections, newestKnown, signal) {
    const remembered = (selection) => this.#epoch >= newestKnown && this.#recall(selection);
    const answers = await askEach(
      selections,
      (one) => remembered(one) || this.#api.maps(one, signal),
    );
    const epoch = Math.max(...answers.map((answer) => answer.epoch));
    this.#keep(epoch, selections, answers);
    return this.readAt(selections, epoch, signal);
  }

  async readAt(selections, epoch, signal) {
    const remembered = (selection) => this.#epoch === epoch && this.#recall(selection);
    const ask = (one) => remembered(one) || this.#api.maps({ ...one, epoch }, signal);
    const answers = await askEach(selections, ask);
    this.#keep(epoch, selections, answers);
    return answers;
  }

  #recall(selection) {
    return this.#answers.get(JSON.stringify(selection));
  }

  #keep(epoch, selections, answers) {
    if (epoch !== this.#epoch) this.#answers.clear();
    this.#epoch = epoch;
    let bytes = [...this.#answers.values()].reduce((sum, answer) => sum + answer.bytes, 0);
    for (const [key, answer] of this.#answers) {
      if (bytes <= MOST_REMEMBERED_BYTES) break;
      bytes -= answer.bytes;
      this.#answers.delete(key);
    }
    answers.forEach((answer, i) => {
      if (answer.epoch === epoch) this.#answers.set(JSON.stringify(selections[i]), answer);
    });
  }
}

// All at once. Equal selections share one request.
function askEach(selections, ask) {
  const keys = selections.map((selection) => JSON.stringify(selection));
  const asked = new Map([...new Set(keys)].map((key) => [key, ask(JSON.parse(key))]));
  return Promise.all(keys.map((key) => asked.get(key)));
}
