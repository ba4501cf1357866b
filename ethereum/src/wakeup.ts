/** Ends the wait of one loop early. A wake-up that arrives while the loop is busy ends its next wait. */
export class Wakeup {
  #isPending = false;
  #endWait: (() => void) | undefined;

  wakeLoop(): void {
    this.#isPending = true;
    this.#endWait?.();
  }

  async waitForWakeup(timeoutMs: number): Promise<void> {
    if (!this.#isPending) {
      let timer: NodeJS.Timeout | undefined;
      await new Promise<void>((resolve) => {
        this.#endWait = resolve;
        timer = setTimeout(resolve, timeoutMs);
      });
      clearTimeout(timer);
    }
    this.#isPending = false;
  }
}
