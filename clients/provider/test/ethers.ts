import type { AbstractProvider } from "ethers";

/** A filter's poll that ends after `destroy` starts a timer again, unless the provider is paused. */
export function stopProvider(provider: AbstractProvider): void {
  provider.pause();
  provider.destroy();
}
